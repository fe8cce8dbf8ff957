# A forced push held all that it took off, outside the budget

State: fixed.

**Found by** reading, beside [the same fault of a long fast-forward](storage2-far-fast-forward-holds-history.md).

**How it showed.** To force 695,000 commits off the default branch took a node with a budget of 128 MiB to 1,320 MiB.

**Cause.** The walk kept each commit's text, and the lost commits were marked and sorted on the heap.

**Fix.** Those tables are now of the kind that a large push's check has. Past 512 KiB each moves to lent memory, or to a scratch file if there is none. The same node now reaches 114 MiB.
No verdict changes: 3,200 random histories gave the same losses as `23265a47` does, under versions 9 and 10 of the rules.

**Cost.** A replica that can lend no memory and has a full disk cannot vote on such a push. The search that tells a forced push from a fast-forward still keeps the id of each merge.

**Tests.** `TestAForcedPushHoldsLittleOfWhatItTakesOff` and `TestTablesInFilesGiveTheSameLosses`.
