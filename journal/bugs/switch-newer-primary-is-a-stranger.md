# A returning primary refused the word of a region that it had never heard of

State: fixed.

**Found by** the independent test of switches. The new primary had been enrolled in the old one's absence, and the region between them was gone. Both then served for good.

**Cause.** A greeting counted only with a secret from the receiver's own table.

**Fix.** A greeting carries a MAC of its term and primary under each key that signs tokens. It also covers the hash of the receiver's secret, which only members have, so an admin token that can read those keys cannot make one. The receiver accepts only a key that it has not retired.
If there is none, a receiver that leads refuses, and the caller stops serving. A starting gateway now answers greetings during its own first look.

**Not taken.** A chain of signed enrolments. Regions that exist have no public keys to start it from.

**Cost.** After `token recover --new-key`, such a return stops the new primary until the old one is stopped. A removed region could forge a promotion until the keys that it holds are retired.

**Test.** `TestAPrimaryThatReturnsFollowsOneThatItHasNeverHeardOf`, `TestOnlyAKeyInUseAuthenticatesAMessage`, `TestWhoseGreetingCounts`.
