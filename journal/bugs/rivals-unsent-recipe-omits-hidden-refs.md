# The manual's rescue of an unsent fork destroyed hidden references

State: fixed.

Found by an outside tester, with the script `rivals-unsent-recipe-omits-hidden-refs`.

**How it showed.** The fetch exited 0 without the references under `hidden_from_fetch`, and the purge then destroyed their only copy.

**Cause.** The fork had its parent's setting, although only admins can read it.

**Fix.** A fork hides nothing. One that 0.8.0 made loses the setting when `regions unsent` lists it. The manual's steps now fetch the LFS files too.

**Cost.** None.

**Test.** `TestTheRescueOfAnUnsentForkGetsAllOfThatVeryFork` in `test/regions`.
