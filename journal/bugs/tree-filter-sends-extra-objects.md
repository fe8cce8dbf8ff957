# A clone with `tree:0` got more objects than from stock Git

State: fixed.

**Found by** the long run of the random test of clients, in seed 25.

**How it showed.** A tag named a tree. A clone with `--filter=tree:0` then had all the folders in it, where Git sends only the tree itself.

**Cause.** The walk that stops at commits still went down from a tree that was wanted by name.

**Fix.** It marks that tree alone.

**Cost.** None.

**Test.** `TestAWantedTreeComesWithWhatGitSendsOfIt`.
