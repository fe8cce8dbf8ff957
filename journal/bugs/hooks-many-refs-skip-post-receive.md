# A push of many references got no post-receive script

State: fixed.

An outside tester found it, with `hooks-many-refs-skip-post-receive.sh`. A push of 36,000 tags applied, and only the server's log said that nothing ran.

**Cause.** The request for the excerpt passed the API's 4 MiB, and a 413 counted as final.

**Fix.** The server fetches with Git's protocol, and gives up only on a repository that is purged. `post-update` runs in parts if its arguments do not fit.

**Test.** `TestNoPushIsTooLargeOrTooOddForItsRun`.
