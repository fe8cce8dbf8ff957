# A few characters of old encodings are converted differently from Git

State: open.

**Found by** [the comparison with Git's answers](gits-answers.md).

**How it shows.** In a commit that names a legacy encoding, control codes, private-use characters and 11 symbols of Big5-HKSCS come out differently from `git log`, in the API and in landed commits.

**Cause.** Git converts with the C library, and Quorate with Go's tables.

**Tried.** No change was made. The symbols could be listed among the differences, as other encodings' are. But replicas vote on a landing's result, so that takes a new version of the checking rules,
and Git's own answer differs between C libraries.

**Test.** `TestSymbolsOfBig5HKSCSAreConvertedAsGitConvertsThem`, which is expected to fail.
