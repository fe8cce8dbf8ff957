# A revoked admin token can end a recovery of control

State: open. It is what [a fix](bug-empty-node-revives-token.md) leaves.

**How it shows.** Control has lost a revocation, and so have the gateway and every node that is up. The token, if it has `admin` over `*`, can run `nodes remove` and `control reopen` for the nodes that are down.
That ends the recovery without those that know better, and the token then works for everything until one of them returns.

**Why it stays.** Take two clusters in that state. In one the token was revoked, and the nodes that know are about to start. In the other it never was, it is the operator's only one, and those nodes are gone for good.
Every process that runs holds the same bytes in both. So a rule that judges these commands by a token either accepts it in the first, or locks the operator out of the second for ever.
Only another credential tells them apart, such as the keys in control's folder, and these commands are documented to need `QUORATE_URL` and `QUORATE_TOKEN` alone.

**Test.** `TestARevokedTokenEndsNoRecovery`, expected to fail. `TestTheOperatorCanReopenWhileControlRecovers` is the second cluster.
