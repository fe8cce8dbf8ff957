# A clone with `tree:0` got more objects than from stock Git

State: fixed.

**Found by** the long run of the random test of clients, in seed 25.

**How it showed.** A tag named a tree. A clone with `--filter=tree:0` then had all the folders in it, where Git sends only the tree itself.

**Cause.** The walk that stops at commits still went down from a tree that was wanted by name.

**Fix.** It marks that tree alone.

**Cost.** None.

**Test.** `TestAWantedTreeComesWithWhatGitSendsOfIt`.

With the fix, 216 of Git's first 220 seeds pass at 15 steps, and all 60 of go-git's. In the other four it is Git 2.39's server that fails, where the cluster succeeds, and `git fsck` passes on the client and on a mirror.
In 140 and 211 it refuses a push with `shallow update not allowed`. In 179 and 203 it leaves out a wanted object under `tree:0`.
