# The tests of overload depended on what a pool held

State: fixed. Found by repeating the tests that are expected to fail.

**How it showed.** `TestQuietCommandsPassAWideFloodOfTheirOwnSubjectInASmallCluster` has a fixed seed and a model's clock. Yet in 450 runs it had 1, 2 or 3 commands refused. A count of zero would have failed CI, but was not seen.

**Cause.** A repository's line is reused through a `sync.Pool`, and kept whose turn was next. So the order of calls depended on the collector and on earlier tests. Either order is right for a client.

**Fix.** A line that is taken from the pool starts as a new one does. All of 200 runs then had two refused.

**Wrong guesses.** The seeds of the hashes, and the order of a map: 400 fresh processes all gave the same count.

**Cost.** None.

**Test.** `TestARepositorysLineInheritsNoTurn`.
