# A slow learner holds a busy repository's pushes

State: open.

An outside tester found it, with `hot-drain-holds-pushes.sh`.

**How it shows.** A repository takes 500 pushes a second, and is moved to a node with an eighth of a core. Three sound
replicas then hold most pushes for over 500 ms, in 37 and 42 s of 80. No push should wait for a learner, and a throttle
should last for 20 s and then rest for a minute.

**Likely cause.** `Coordinator.lagging` heeds a learner, as `protocol.HasMember` includes those. The throttle's times
belong to the term, so each stage of a move and each change of coordinator forgets them.

**Fix.** No fix has been tried.

**Test.** `TestALearnerThrottlesNoPush` and `TestAThrottleRestsThroughANewTerm` (`internal/consensus/coordinator`) show
one cause each. Both are expected to fail.
