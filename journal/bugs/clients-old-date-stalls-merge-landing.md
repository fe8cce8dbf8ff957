# One old date made a small landing hold its branch for a minute

State: fixed.

An outside tester found it, with `clients-old-date-stalls-merge-landing.sh`. A walk by dates took thousands of the branch's own commits for the push's, and the landing then made one more walk for each of them.

Once 16 of them have turned out to be the branch's, it finds the exact set in one pass. The answers are the same, so replicas of either release vote alike. With 500 such commits, the test read 256,698 objects before the fix, and now requires fewer than 30,000. The other walks that go by dates have not been gone through.

`TestACommitWithAnOldDateCostsAMergeNoWalkForEachOther` shows it.
