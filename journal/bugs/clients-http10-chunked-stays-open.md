# The body of an HTTP/1.0 request was served as another request

State: fixed.

**Found by** the independent test of clients. One request with `Transfer-Encoding` and keep-alive got two answers.

**Cause.** `httploop` dropped that header unseen in HTTP/1.0, as net/http does.

**Fix.** Such a request gets 400, and its connection is closed.

**Cost.** None.

**Test.** `TestNoRequestHidesInAChunkedBodyOfHTTP10`. The case has left the comparison with net/http.
