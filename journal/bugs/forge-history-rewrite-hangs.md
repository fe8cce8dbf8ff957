# A rewrite of many branches hung, and held up `main`

State: fixed.

**Found by** the independent test of a forge's work. With landing on, a forced push of 2,000 branches over 50,000 commits was refused after ten minutes.

**Cause.** Each branch walked both histories to their roots, in the push's turn. Imports and restores run the same code.

**Fix.** From version 9 of the rules, `graph.Losses` takes all of a push's branches. Once their own walks have read 131,072 commits it reads the history once, and marks it for 64 branches at a time.
`refuseRepeated` had a like case, a walk for each base, and now ends with one walk of everything. `Shrinks` needed no change: it walks once in each direction for all references together.
**Until level 9 is finalized** the walks are as before.

**Cost.** That push took 9 s on a loaded machine. The history is held in memory meanwhile.

**Test.** `TestARewriteOfManyBranchesReadsTheirHistoryAFewTimes`.
