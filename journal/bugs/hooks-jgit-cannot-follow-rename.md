# JGit could not follow a rename

State: fixed.

An outside tester found it, with `hooks-jgit-cannot-follow-rename.sh`. JGit 4 takes only an absolute `Location`, and the redirect had a path.

JGit is now given the whole address, worked out as for Git LFS. Other clients keep the path, which is right whatever a proxy does to the scheme and the host.

`TestOtherClientsJGitFollowsARename` shows it.
