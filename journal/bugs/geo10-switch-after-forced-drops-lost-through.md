# A planned switch soon after a forced one dropped webhook calls

State: fixed, if both regions have the fix.

**Found by** the tenth independent test of regions. Of 10,001 repositories, 2,149 got `lost_through`. The webhook never heard of an acknowledged push to another.

**Cause.** A forced switch resets every repository in the background. Only the forced region knew that, and it stopped when it yielded.

**Fix.** A primary that yields says whether it has finished. If not, its successor does it all again.

**Cost.** The webhook may then be told twice to list a repository.

**Wrong guess.** A first test filled the forced region's disk to hold its resets back, and passed without the fix. They were made all the same.

**Tests.** `TestASuccessorMakesTheResetsThatItsPrimaryOwes` has the successor's half. Only the finder's case of 10,000 repositories has shown the primary's.
