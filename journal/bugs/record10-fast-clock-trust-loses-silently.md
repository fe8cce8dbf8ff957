# A wrong clock made a wrong `nodes trust` lose a push with no copy

State: fixed. Found by the independent test of the core.

**How it showed.** Two nodes acknowledged a push and lost power. One was put back and trusted, and a rival took the push's place. The other, whose clock was two minutes fast, returned and dropped its entry. It kept no copy, and `status` passed. With `--trust-disks` that took no operator.

**Cause.** A replica kept an entry only if a word was later than it, and compared the times of different machines' clocks to tell.

**Fix.** A repository's row notes the last word that the node had heard of when it took its furthest entry. Any later word has the entry kept. A waiver is dated after every word that its node knows of, so it counts as later whatever the clock says. The comparison of times stays for rows of earlier releases.

**Not taken.** A margin for clocks would leave needless copies for that long after each word, and any margin can be exceeded.

**Cost.** Two to seven bytes in each row. A push that is recorded between a word and the node's hearing of it, and that then loses, is kept needlessly.

**Test.** `TestAnEntryIsKeptForAWordThatTheNodeHearsOfAfterIt`, which fails without the fix.
