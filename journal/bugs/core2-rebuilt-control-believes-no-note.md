# Beside a rebuilt control, a restart waited for a member that was long dead

State: fixed. Found by the second independent test of the core.

**How it showed.** A node dies, and all of control is then rebuilt from empty folders. Another node that was restarted waited for the dead one.

**Cause.** A note is believed only once control has been read, since its declarer may have voided it there. A control that has lost data has all such voids again only when every node has been heard from.

**Fix.** A node that sees control recovering declares its absences again, and each note names the loss that it follows. Any void of such a note is in the present control, so it is believed.

**What failed, or was set aside.** Believing every note once the nodes that are up have been heard is unsafe: the restarted machine may have been put back together with its saved map. One of the scenarios shows that.

**Cost.** Each node renews its notes once for each loss. One that was down throughout the rebuild has not, and still waits.

**Test.** `TestARestartBesideARebuiltControlDoesWithoutADeadMember`, and two scenarios of the simulator, each with a mutant.
