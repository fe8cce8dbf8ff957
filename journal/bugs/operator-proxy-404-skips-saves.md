# A proxy's 404 was taken to mean that a repository was gone

State: fixed.

**Found by** the independent test of the operator's tools. A push was not saved, and the backup said that it was up to date.

**Cause.** Any 404 counted as the gateway's word.

**Fix.** Only the gateway's own words count, and any other 404 is retried. A bucket's file is likewise missing only if the server says `NoSuchKey`, which its client had made up for any 404.
A failed look at a file's time, and a lost answer to a write of the catalog, were found by reading: the first is now an error, and the second is retried.

**Cost.** A missing file that is looked for by HEAD costs a GET too.

**Test.** `TestAnErrorIsNoAnswer/proxy`, `undated`, `lost-answer`, and `TestOnlyTheServerItselfSaysThatAFileIsMissing`.
