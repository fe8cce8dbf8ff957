# A refill on few processors is slow, and delays pushes

State: open.

An outside tester found it, with `zone-empty-restart.sh`.

**How it shows.** Three nodes share two cores, and hold 20,000 small repositories at two fifths of their capacity. One
starts again with empty folders. The refill takes 45 to 50 s, and the p99 of pushes is 400 ms or more. Most runs fail no
push, but three earlier ones failed 1,300 to 3,800.

**Likely cause.** It has not been proved. The copies and the pushes compete for the cores, and `backgroundGap` slows
only the copies, not the walks over all groups and watched repositories. Every group is also [joint
meanwhile](refill-refuses-what-two-nodes-serve.md), so each push costs more.

**Fix.** [Copying in batches](../refill-in-batches.md) did not end it. No other fix has been tried.

**Test.** Only the script shows it, as it is a matter of times on a loaded machine. The test of the joint groups shows
one of its likely causes.
