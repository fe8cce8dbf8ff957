# A learner that cannot gain

A drain to a node with an eighth of a core, at 500 pushes a second, had not ended after 150 s. The node was 17,000 entries
behind, and `status` said to wait. [The throttle](bugs/hot-throttle-only-delays.md) was meant to prevent that, and could not.
Cheaper catching up lets that drain end. But some node is always too slow for some repository, so a move must notice,
say so, and go elsewhere.

## Who notices

| Option | Why not |
|---|---|
| Control times each move | A copy of 100 GB takes an hour, and is healthy. No limit suits both that and a busy repository |
| The coordinator compares the positions in its listings | A learner's position stands still, and its lag grows, throughout a healthy copy or a long queue. The coordinator cannot tell that from losing. Its count would also end with each term, as the throttle's did |
| **The learner looks at its own lag** | Chosen. It knows whether it is running entries, and it already reports to control every three seconds |

The first rule was "the lag has grown at three looks in a row". A real starved replica showed its fault. Its lags, five
seconds apart, were 3,649, 3,642, 3,559, 3,501, 3,570, 3,191, 3,191, 3,313 and 3,659. It only kept pace, and every small
fall would have begun the count again. "No new least lag in three looks" has the opposite fault: it gives up on a node
that gains steadily after one bad spell. So a rise counts, one fall does not, and a new least or two falls in a row clear
the count. `gain_test.go` has those shapes.

## Where the group goes

A node can already decline a group that does not fit on its disk, and to use that was the first plan. It is wrong twice.
A declined move is abandoned even if no other node exists, so the copy is thrown away and begun again after 30 s, and two
slow nodes take turns for ever. And a declined node is ruled out before zones are counted, so the group would put two
members in one zone.

So a slow node is replaced only by one that fits as well, in one step from the old move to the new. Otherwise the move goes
on, since the pushes may let up. The node remembers the group for a day, which keeps rebalancing from bringing it back.
If it could not copy at all, it [remembers that only while the fault lasts](bugs/cut-off-new-node-stays-empty.md).
Control stores nothing, and a planner of 0.8.0 ignores the new fields. Three nodes are tried at most: a repository that is
too busy for all, or that no source can supply, would otherwise be copied to every node of the fleet.

## Ballots took a slow learner's time

A learner with a thirty-first of a core, at 1,000 pushes a second, had not finished its first copy after 127 s. It was sent
every ballot with its pack, held each for three seconds, and dropped it. Its vote counts for nothing, so one that is 256
entries behind is now sent none.

These are single runs on a busy machine, with five nodes, 1,000 pushes a second, and a thirteenth of a core for the first learner.

| | Its copy had ended by | It was replaced by | The drain had ended by |
|---|---|---|---|
| With ballots | 66 s, and not by 54 | 83 s | 105 s |
| Without | 33 s, and not by 23 | 59 s | 79 s |

## The tester's drain

`hot-drain-never-ends.sh` has no other node to choose, so it ends only if an eighth of a core outruns 500 pushes a second.
The margin is small, and all of these runs shared the machine.

| Build | The drain |
|---|---|
| With spans | Ended in 52 s |
| With no ballots for the learner too, beside fault tests that tripled the pushes' waits | **Had not ended after 150 s.** It gained 1,100 entries in the first 50 s, and then lost 11,000. `status` and `drain` said so |
| With the cheaper spans of `5cebb659` too | Ended in 21 s. A shorter run with a profile had gone from 7,266 behind to 1,419 when it was stopped, at 47 s |

In that profile 65% of the learner's time went to unpacking spans, 7% to messages, and 7% to `expireOffers`, which walks every held entry.

## What is left

- A copy that crawls counts as gaining, however slowly its bytes come. `drain` then says only that no group has finished.
- A learner that stays under 15 s behind for five attempts becomes a member, even if it is slowly losing ground. `status` names it later.
- A full member that cannot keep up is named, and is not replaced unasked.
- A learner that reaches some members but not the coordinator is not noticed by this rule.
