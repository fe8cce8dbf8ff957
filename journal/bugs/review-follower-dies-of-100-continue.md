# `Expect: 100-continue` ended a follower's gateway

State: fixed.

**Found by** the independent review of the gateway. A commit of 2 MB by plain curl, through a follower, ended the process with a panic.

**Cause.** `httputil.ReverseProxy` passed the primary's `100 Continue` to `httploop`, from a goroutine of the transport. The proxy assumes much of net/http's server that `httploop` does not give.

**Fix.** The proxy is gone. The API reads each body whole, and `Region.pass` makes a new request of it that shares nothing with the client's. Only the handler's goroutine writes the answer.
That also ends three unequal answers, seen in the proxy's source: it dropped a malformed parameter, dropped an `If-Match` that `Connection` named, and acted on `Upgrade`.
A read that the link fails is now sent again or refused, and is no longer told that its outcome is unknown.

**Cost.** A follower holds a body in memory, within its budget, and begins to send it only when it has all of it.

**Test.** `TestWhatAFollowerPassesOnGetsThePrimarysAnswer` sends every route that is passed on, with each documented header and with bad input, to both regions. `TestAStatusThatCannotBePassedOnIsAFailureOfTheLink`.
