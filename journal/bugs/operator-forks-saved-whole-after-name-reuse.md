# Forks were saved whole once their purged parent's name was used again

State: fixed.

**Found by** an outside tester, with no script. Four forks of 3 MB took 11 MiB of a backup, in place of 3.

**Cause.** The only lender was whichever repository had the family's first name, though it had no commit in common with them.

**Fix.** A fork that can borrow nothing there borrows from the family's first live fork, which is saved before the others.

**Cost.** A run has three turns in place of two. If that first fork is one of the new repository's, the purged one's forks are still saved whole. They restore all the same.

**Test.** `TestForksShareTheirBundlesAfterTheirParentsNameIsUsedAgain`.
