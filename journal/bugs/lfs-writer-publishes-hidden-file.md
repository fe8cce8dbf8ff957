# A writer who knew a hidden LFS file's id could download it

State: fixed.

The author of the rule for hidden files named it.

**How it showed.** The writer pushed a pointer to a visible branch. The file was then no longer one that only hidden references lead to.

**Cause.** A push did not read its pointers, so nothing told this from an admin who publishes the file.

**Fix.** The gateway holds a write by anyone but an admin, as it does for a pre-receive webhook, and asks a replica for the pointers that it adds. It refuses one to a hidden file, unless someone who is no admin has uploaded that file again, or brought it from a repository that has it. Git LFS uploads it unasked, as it is told that the repository lacks it.

| Option, none of them built | Why not |
|---|---|
| Serve a file that hidden commits name only if its row says that it was published | No earlier row says so, nor one of an import. A squashed pull request's files would vanish |
| Mark the rows of hidden files before each writer's push | That walks the whole history after every change of a hidden reference |
| Have the replicas vote on it | A vote would read the table and walk the hidden history |

**Cost.** In a repository with `hidden_from_fetch`, each such write with a pack takes one more read. If the repository also has files, it is held and checked twice. One that adds pointers waits for the walk of the hidden commits, as an upload does. None of this was timed.
The refusal tells a writer who has the id that the repository has the file. It starts at level 14.

**A second way.** A landing merges lines on the replicas, after this check, and a test merged two texts into such a pointer. So in a repository with `hidden_from_fetch`, lines that merge into any pointer are a conflict. Two changes to a real pointer conflict anyway.

**Tests.** `TestAWriterWhoKnowsOnlyAHiddenFilesIDCannotDownloadIt`, `TestALandingMergesNoPointerToAHiddenFile`, `TestAHiddenFileIsPublishedByAnAdminOrByOneWhoHasIt` and `TestAWriterBringsAHiddenFileFromARepositoryThatHasIt` in `test/lfs`.
