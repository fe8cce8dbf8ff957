# A folder's log names a commit that only respelled an old mode

State: open.

An outside tester found it, with `clients-respelled-mode-counts-as-change.sh`.

**How it shows.** An old history has `lib/a` with the mode 100664, as early versions of Git wrote it. A later commit has
it with 100644, and no other change in `lib`. Git sees no change there. The API's `last_commits`, and its log of `lib`,
name that commit.

**Likely cause.** `tracer.match` and `follower.same`, in `git/browse`, compare two folders by their ids.

**Fix.** No fix has been tried.

**Test.** `TestAModeThatGitHasRespelledIsNoChange` (`internal/git/browse`) compares both answers with Git's. It is
expected to fail.
