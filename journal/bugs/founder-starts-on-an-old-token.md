# A slow control could found an etcd of its own

State: fixed. `TestControlIsRebuiltFromTheNodesAndWaitsForEachOfThem` failed once on a busy machine. `c4598b86` has it.

**How it showed.** One of three new controls was told that the others did not know it, and had to start again. Nothing was lost.

**Cause,** by reading. A founder read its token, and then asked the others. Meanwhile they told it a higher one, and began on that. It took their having begun for agreement, and began on the token that it had read.

**Fix.** A round of questions counts only if the token is the same after it.

**Cost.** None.

**Test.** `TestAFounderStartsOnTheTokenThatItHeardWhileItAsked`.
