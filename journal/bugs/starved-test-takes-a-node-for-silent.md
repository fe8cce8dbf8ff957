# A starved test took a sound node for silent

State: fixed.

**Found by** CI, once, under the race detector on a loaded machine. `TestWorkThatPassesGitsLimitsIsTriedOnOneMoreReplica` counted three runs of Git and not two, in 6.9 s.

**Cause.** A stream ends when its node misses two pings, which takes 5 s. The test's nodes share its process, and it got so little processor time that they did. The read rightly went on to another replica.
CI's log does not name the lost attempt's error, so this rests on the equal symptom and the time.

**How it was repeated.** Two dozen copies of the test on one core did not show it. A loop of its read did, in a process that was stopped for 0.3, 0.7 or 1.1 s after each half millisecond. The lost attempt had ended with `the node stopped answering`.

**Wrong guesses.** The half second that a replica gets to take up a read: these tests allow a minute. A race between Git's end and its deadline: no loop showed one.

**Fix.** In the tests of services, only a node that the test has cut off is pinged. That covers every test which counts attempts or expects one replica's answer.
`TestASoundNodeAnswersPingsBesideAStreamThatNobodyReads` checks the real pings instead.

**Afterwards** the loop passed with stops of 0.3 and 0.7 s. With 1.1 s one read took over 50 s and still lost an attempt, presumably to gRPC's keep-alive of 15 s.

**Cost.** None. The programs are unchanged.
