# A follower delivered a cut archive as if it were whole

State: fixed.

**Found by** the independent review of the gateway. The primary's gateway died during a download through a prefix follower. The client had status 200, no error, and a part.

**Cause.** `httputil.ReverseProxy` breaks the client's connection only under net/http's own server.

**Fix.** A follower sends the primary's body by `call.stream`, as a primary sends its own downloads. That breaks the connection if a read fails.

**Cost.** None.

**Test.** `TestAnAnswerThatTheLinkCutsOffDoesNotLookWhole`.
