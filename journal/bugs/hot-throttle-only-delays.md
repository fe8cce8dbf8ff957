# The throttle delays pushes, and takes just as many

State: open.

An outside tester found it, with `hot-throttle-only-delays.sh`.

**How it shows.** A repository takes 500 pushes a second from clients that do not wait for each other. A replica that
cannot catch up asks for a quarter as many. Most pushes then wait a second, but 451 to 463 a second are still taken, so
the replica gains nothing.

**Likely cause.** `throttle.delay` caps each wait at a quarter of the push's timeout, and then lets it through. Once all
waits are at the cap, pushes leave as fast as they came.

**Fix.** No fix has been tried.

**Test.** `TestAThrottleLowersTheRateOfClientsThatDoNotWait` (`internal/consensus/coordinator`) counts 500 of 500. It is
expected to fail.
