# One wrong clock revoked tokens for good

State: fixed.

A tester of the core found it, with `record-one-wrong-clock-revokes-tokens.sh`. With one of three nodes down, a machine started with its date 40 days ahead. Its gateway and its node outvoted the other node, and the gateway forgot a revocation that it took for expired. That ends every token which expires earlier.

One machine against one is a tie, which no median settles. So what cannot be undone no longer goes by the median: a gateway forgets a revocation only once it has expired by every clock that it compared.

**Cost.** A clock that is behind delays the forgetting. During such a tie, the gateway still judges tokens' expiry by its own machine's date.

`TestOneMachineCannotMakeATimeHaveCome` shows it.
