# A page of a listing left out a repository that was being renamed, or had it twice

State: fixed.

**Found by** an outside tester, with `record-listing-omits-renamed`. The page had status 200 and no `incomplete`.

**Cause.** The gateway gathers the nodes' rows, and then reads the repository behind each alias. If that had a newer name by then, the old alias was dropped, though the new one had not been among the rows. If two reads fell on either side of a rename, both names were listed.

**Fix.** Every row of a repository stands for it: the stored one, and the aliases of former names. It is listed once, under the latest name that any of them has led to, if that belongs in the page. An old name stays taken, so some row is always there.

**Cost.** Nodes also send the stored rows of renamed repositories, so a page of those is shorter than its limit more often. While a node still runs 0.8.0, a repository's first rename can be missed as before. A rename [between two pages](listing-pages-miss-renamed.md) can still be missed.

**Test.** `TestAPageListsOnceEachRepositoryThatIsBeingRenamed` in `test/renames`.
