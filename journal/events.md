# How the protocol's code runs

**Problem.** The simulator has to run the shipped coordinator, replica and gateway logic and replay a failure from a seed,
and the same code has to carry some 25 messages a push at tens of thousands of pushes a second.

**Options.** These were weighed on paper; only the last was built.

| Option | Why not |
|---|---|
| A goroutine a push, tested under `testing/synctest` | Reads best. But synctest fakes only the clock: the order of runnable goroutines and of `select` is still the runtime's, so a seed would not replay. |
| Pure state machines that return lists of effects, as etcd's raft does | Replays. But every disk operation needs a request type, a result type and a place to remember what it was for. The replica has a dozen. |
| An event loop on its own goroutine, fed by a channel | One more hand-off for each message, and a queue to bound. |
| **Callbacks under one mutex a role** | Chosen. A message is handled on the goroutine that read it. `Env.Go(work, done)` keeps a disk operation and what follows it side by side. |

The price is discipline that the compiler does not check: `work` must not touch the role's state, and nothing that sends may
range over a map. The race detector covers the first, and the simulator's determinism test the second.

## Where the rules differ from the starting design

None of these drops a condition of a rule. The simulator runs them as built.

- **Claims are lazy.** The design batches a failover's claims. With 16,384 groups on three nodes that is 5,000 promises for groups
  that mostly have no push waiting. A group is claimed when a gateway first needs it, and concurrent claims share an fsync anyway.
- **An epoch has a random part.** A coordinator keeps nothing on disk, so after a restart it could claim the round that it had before.
  "Grant only a higher epoch" prevents that, but then a claim whose answer was lost cannot be sent again. With a nonce, claims are idempotent.
- **Resolve keeps no results.** The design has a coordinator return a finished push's result, which means remembering results for an
  unknown time. Here it always bans the id and names a position, and the gateway reads the history. A rejection whose answer was lost is simply run again.
- **The wait for records in progress is in the promise.** A promise is written only after the group's earlier records have ended,
  so settling and listing need no wait of their own.
- **Publishing a committed entry needs no record.** That is all there is to "many entries to an fsync": a lagging replica syncs only
  when it reaches an entry that is still a proposal.
- **A gateway relays instead of deposing.** The canvass protects a coordinator that the members hear. A gateway that cannot reach it would
  otherwise be stuck, or be allowed to force an election, and two such gateways would duel.
- **A state proves itself.** The entry id covers the digest and the settings. Otherwise a coordinator could settle on a wrong replica's digest
  and then outvote the sound ones.
