# During a switch a follower said that renamed repositories did not exist

State: fixed.

Found by an outside tester, with the script `regions-switch-hides-renamed`.

**How it showed.** A follower of a prefix answered 404 for forks and renamed repositories, about four times in each switch.

**Cause.** Any failure to ask the primary for a name was leave to trust the follower's own row, which was missing.

**Fix.** The look-up waits for the switch to end, as a read does.

**Cost.** None.

**Test.** `TestALookUpWaitsForASwitch` in `test/regions`.
At first it failed now and then. Setting up its third region gave the primary a new address, so the successor got round the filter that was to hold the switch,
and the switch ended within a second. All three regions now use the filter's address.
