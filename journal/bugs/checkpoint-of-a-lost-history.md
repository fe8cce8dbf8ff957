# A paused planner wrote a checkpoint from a history that control had lost

State: fixed. Found by `TestAControlThatIsStuckIsNotHealthy`, in about one run of seven on a busy machine.

**How it showed.** One member of control was put back while another was paused. Once that had resumed, `status` never answered again.

**Cause.** A checkpoint was written if no row had changed after the revision that it was loaded at. That also holds in a history which has gone back. The checkpoint hid the rows of the new history, so every process offered them again, for ever, and control refused them as present.

**Fix.** The condition names the head, which is random, and not a revision. The founding, a doubling and the end of a recovery share it. A wrong checkpoint that an earlier release has written is not mended: rebuild control.

**What failed, or was set aside.** We first suspected the new report of nodes that are silent to control, and then the member's rejoining. A dump of the gateway's stacks showed the loop.

**Cost.** None.

**Test.** `TestNoCheckpointIsWrittenFromAHistoryThatControlHasLost`.
