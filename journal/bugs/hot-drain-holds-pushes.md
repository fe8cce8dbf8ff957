# A slow learner held a busy repository's pushes

State: fixed.

An outside tester found it, with `hot-drain-holds-pushes.sh`.

**How it showed.** A repository took 500 pushes a second, and was moved to a node with an eighth of a core. Three sound
replicas then held most pushes for over 500 ms, in 37 and 42 s of 80.

**Cause.** The throttle heeded learners. Its times belonged to the term, so each stage of a move and each change of
coordinator forgot that it should rest.

**Fix.** [The throttle is deleted](hot-throttle-only-delays.md).

**Test.** `TestAReplicaThatLagsDelaysNoPush` (`internal/consensus/coordinator`).
