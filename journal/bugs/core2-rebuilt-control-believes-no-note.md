# Beside a rebuilt control, a restart waits for a member that is long dead

State: open. Found by the second independent test of the core.

**How it shows.** A node dies, and all of control is then rebuilt from empty folders. Another node that is restarted waits for the dead one.

**Cause.** A note is believed only once control has been read, since its declarer may have voided it there. A control that has lost data has all such voids again only when every node has been heard from.

**Left to try.** Nothing has been tried in code. Believing the note is unsafe if the restarted machine was put back together with its saved map. Voids would have to be kept on the nodes as well.

**Cost.** None, as nothing was changed.

**Test.** `TestARestartBesideARebuiltControlDoesWithoutADeadMember`, which is expected to fail.
