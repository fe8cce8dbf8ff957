# With the token in `http.extraHeader`, no LFS file passed nginx

State: fixed.

**Found by** an outside tester, with `public-lfs-extraheader-behind-nginx`. Git LFS before 3.8 sent two `Authorization` headers.

**Cause.** A batch's answer repeats the credentials under that name, and those versions add their extra headers to it.

**Fix.** From level 14 they are told to use `Quorate-Authorization`. A request with that header is never redirected to another server, as the client would take it along. Leaving the header out was not tried: programs that follow the answer rely on it.

**Cost.** A proxy must pass that header on, as both supplied ones do.

**Test.** `TestAClientThatRepeatsItsExtraHeadersIsNotGivenASecondAuthorization`.
