# A forced push of many branches had an outcome too large to send

State: fixed from level 11. Found by reading the code.

**How it showed.** In a package test, forcing 20,400 branches that each remembered 1,024 commits gave 259 MiB of rewinds. The transport drops a message of over 256 MiB. It was not run on a cluster.

**Cause.** A push bounds the commits that it adds, but its outcome has each changed branch's rewinds whole.

**Fix.** Replicas refuse a push whose changed rewinds are over 128 MiB, and say to push fewer branches. An earlier release would vote otherwise, so the rule waits for level 11.

**Cost.** A push that forces about 10,000 such branches must be split. A restore that forces as many in one write is refused too.

**Test.** `TestAForcedPushIsRefusedIfItsRewindsWouldNotFitAMessage`.
