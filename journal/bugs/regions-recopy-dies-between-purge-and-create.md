# A gateway that died while a region copied a repository again could leave it purged

State: fixed.

The author of [the earlier fix](regions-recopy-cut-by-promotion-purges-repository.md) named it.

**How it showed.** A follower purged a repository in order to copy it again after a lost transfer, and then created it empty. If the gateway died between those two writes and the primary was lost too, a promotion took the tombstone for a purge. It was reproduced on the copier and the replicas' rules, and not with processes, as nothing outside the gateway comes between the two writes.

**Cause.** Replicas destroy contents only when the storage id changes, and the only way back to the same id was through zero.

**Fix.** From level 14 a verbatim create may take the place of other contents, if it leaves an empty, unfinished copy. The copier goes to a spare storage id and back. Each state on the way is blocked and keeps its names, as any half-done copy does, and another gateway finishes the job.

| Option, none of them built | Why not |
|---|---|
| Mark the tombstone, and have a promotion finish the create | A promotion adopts each repository at its first write, and until then its names would be free |
| Delete the references and prune | The objects go only when each replica has repacked, and landings' rows stay |

**Cost.** None: it is still two writes. Before level 14 the tombstone remains.

**Tests.** `TestACopyThatStartsAfreshIsNeverATombstone` in `internal/gateway/region/copying`, and the simulator's scenario "a copy is emptied by one write".
