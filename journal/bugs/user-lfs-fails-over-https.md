# Git LFS failed over HTTPS, and sent the user's token in clear

State: fixed.

An outside tester found it on the set-up that `quorate init` makes, with `user-lfs-fails-over-https.sh`. The batch answer named `http://` for every transfer, with the token in its header.

The gateway's own HTTP server never set `Request.TLS`, and the code that builds those addresses read it. Every test of LFS had used plain HTTP.

The server now sets the field. A test compares which fields of a request it sets with those that `net/http` sets, and found no other.
The rule is also turned round: an address is `https://` unless the request is known to have been plain. So a proxy that ends TLS and sets only `X-Forwarded-For` is safe too, with or without `behind_proxy`.

**Cost.** One copy of the TLS state for each connection. A plain-HTTP proxy that sets `X-Forwarded-For` must now set `X-Forwarded-Proto` too, as the manual had asked.

`TestARequestHasEveryFieldThatNetHTTPSets`, `TestAnAddressIsPlainOnlyIfTheRequestIsKnownToHaveBeen` and `TestEachFeatureWorksInTheManualsSetUp` show it.
