# A failed claim stopped a move whose home had lost its disk

State: fixed. Found by the simulator, in one seed of 600,000.

**How it showed.** An idle group stayed in the second stage of a move for good.

**Cause.** Its members were loyal to a claim that had failed. The home could not lead, and passed the campaign to heirs who lost their pre-votes and told nobody. The claimant lost its own too: its replica answered first, loyal to an earlier claim, so it never saw that the others would have it.

**Fix.** An heir that was given a campaign passes it on to the node that the members are loyal to, with that epoch, as one that is woken for its own epoch already did.

**Cost.** One more message for each such campaign.

**Test.** `TestScenariosOfProgress`, and its mutant.
