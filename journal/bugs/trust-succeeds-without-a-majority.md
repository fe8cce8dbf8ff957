# `nodes trust` exits 0 though clients are still refused

State: fixed.

**Found by** following the runbook on a cluster in which one node had found its own disk old, and another was down.

**How it showed.** The command printed `Trusted until their next start`. Clients went on getting `cannot tell who has access`.

**Cause.** It reported that the word was stored, and not that it had worked. A word also does nothing for a group with one member left, or if it was taken for a node's previous start.

**Fix.** One rule covers all three. After storing the word, the gateway waits up to 15 s for the named nodes to count and for its own rights to be confirmed, and otherwise answers 409 with what is left.
It first waits up to 5 s for the report of a node that has just started, so that the word is for that start.
To refuse a node with a new disk outright would be wrong, since a word does let its rights count once it has joined its groups. No disk is believed that was not before.

**Cost.** After a power cut that leaves two nodes dead, the command exits 1 even though most groups serve again.

**Tests.** `TestTrustFailsIfItCannotEndTheOutage`, and `TestATrustedMajorityConfirmsRightsThoughSomeOfItsGroupsAreLost`, which now expects the failure.
