# A script's background job lost its repository

State: fixed.

An outside tester found it, with `public-hook-background-job-loses-repository.sh`. `git push --mirror &` mirrored nothing. A `git checkout -f` also left deleted files on a site.

**Cause.** The repository, with its index, was deleted when the script exited.

**Fix.** The mirror stays, and is not evicted while the script's process group lives. The job's output is still read. The index is kept outside the mirror. A stopping server waits for such jobs, for up to `--post-timeout`.

**Test.** `TestScriptsDeployCloneAndMirrorInTheBackground`.
