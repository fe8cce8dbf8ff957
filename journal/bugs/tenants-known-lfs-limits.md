# Six faults of LFS that the manual admitted

State: fixed.

**Found by** an outside tester, with `tenants-known-lfs-limits`.

| Fault | Cause | Fix | Cost | Test |
|---|---|---|---|---|
| Objects and files reached twice the quota | A push left the files out | It reads their sum | One more read for a push to a repository with a quota, unless the gateway's view shows that it has no files. A push and an upload at the same moment can each miss the other | `TestAPushIsHeldToWhatTheFilesLeaveOfTheQuota` |
| Forks that were pruned differently counted only their largest set | A sum does not say which files it is of | The row also has a hash of what was dropped. Different sets are added, up to all that was uploaded | Sets that overlap can be counted twice, within that bound | `TestForksThatKeepDifferentFilesOfAPurgedParentCountThemAll` |
| A reader downloaded a hidden file by its id | A download asked only for a row | See [Keeping customers' LFS files apart](../lfs-between-customers.md) | As there | `TestAFileThatOnlyAHiddenReferenceNamesIsKeptFromReadersAndForks` |
| `erase` missed a pointer with CRLF | It rebuilt one spelling | It rebuilds 18 | A pointer with `ext-` lines still cannot be rebuilt. Its file is named, and `erase` exits 1 | `TestEraseFinishesInARepositoryThatTakesNoWriteAndForOtherEndsOfLines` |
| A prune of over 200,000 pointers dropped nothing | One answer had to hold them all | They come in pages, in order of id, as the table's rows do | The history is walked once for each page | `TestAPruneGoesThroughMorePointersThanOneAnswerHolds` |
| A restore made dropped files count again | To any upload, a dropped row was none | To the operator's restore it is a row, and stays dropped | None | `TestAFileThatWasDroppedIsRestoredAsDropped` |

A pointer with `ext-` lines in another place than Git LFS writes them was not taken for one, so a prune would have dropped its file. `TestEverySpellingThatGitLFSReadsIsAPointer` has that.
