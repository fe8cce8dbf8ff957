# A prune left a hole in the landings' index

State: fixed.

An outside tester found it, with `clients-prune-leaves-hole-in-landing-index.sh`. After a prune, a landing from far behind waited two minutes for an index that was never completed.

A prune deletes the index with a write that is not synced, and the indexer started at once. Its walk ended at a key that was about to go, and it then marked the branch as covered. Only the last of the indexer's three walks waited for the deletion. Now the indexer waits once, before all three. A hole that 0.8.0 left stays until the next prune.

`TestTheIndexThatFollowsAPruneHasNoHole` shows it.
