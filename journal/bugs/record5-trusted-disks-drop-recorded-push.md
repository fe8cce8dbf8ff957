# With trusted disks, an acknowledged push that lost was not kept aside

State: fixed. Found by the fifth independent check of the core.

**How it showed.** Two nodes acknowledge a push, and all crash. One returns on an earlier copy of its disk, and after ten seconds goes on with the third. The other returns with the push only recorded, and dropped it with no copy and no alarm.

**Cause.** A recorded entry often loses, so it is kept only if it is from before an operator's word. `--trust-disks` left no record of when it had stood in for one.

**Fix.** A node that does without a member on that ground records the time in its row, and gives it in its answers to restarted peers, since control may be down. It counts like an operator's word.

**What failed, or was set aside.** Keeping every recorded entry that loses would fail `status` after most failovers. The first version failed two runs of four: the repair was quicker than the peers' answers. A repository with a recorded entry is now repaired only once its group's wait has ended.

**Cost.** A node that returns over ten seconds after its peers from a power cut may keep a push that was in flight and never acknowledged. `status` then fails until that folder is deleted.

**Test.** `TestAPushThatATrustedDiskLostIsKeptAndNamed`.
