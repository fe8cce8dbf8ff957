# A member of control that is stuck counts as up

State: open. Found by the second independent test of recovery.

**How it shows.** A member is paused, and the others go on from an older copy of one's folder. When it resumes it can apply nothing, but `status` passes.
If another member is stopped before it has set its folder aside, control has no majority.

**Cause.** It answers the roll call through any member.

**Changed.** Some runs seemed never to set the folder aside, but had only lost that line of the log as the process started again. By reading it could happen:
the member looked at itself only after a change of leader, and may see none if the same one is elected again. It now also looks once it has applied nothing for ten seconds, which costs an idle control one empty entry in that time. So the window is at most about half a minute.

**Left to try.** Have each member make a write through itself before it answers the roll call.

**Test.** `TestAControlThatIsStuckIsNotHealthy` requires the rejoining, and is expected to fail for `status`.
