# An operator's last choice stands

## The problem

[Terms by ancestry](terms-by-ancestry.md) promised that a region follows only a descendant of its term, and the simulator checked that.
But a descendant is not always the later choice. A [switch that was cut off](bugs/rivals-cut-switch-lets-lost-region-depose.md) left both ends knowing one term
that nobody had begun. East was forced into a child of it, and west, later, into that very term. The ancestry was right, and the result was wrong.

The simulator now keeps the order of its steps, and checks a promise that no region can see: **a region that an operator has forced is deposed only by a term that was drawn later.**
It forces regions at every step of a switch, and at a primary.

## What it takes

| Case | Found by | Rule |
|---|---|---|
| Forced while draining | The tester | Draw a new term, a child of both the present one and the switch's |
| Forced while already opening, as when control had stalled | Writing the promise down | The same. So `Open` draws nothing now, and `Force` always does |
| Forced at an old primary that never heard of its successor, which has since been lost | The same | `promote --accept-loss` renews the term, if some region is out of reach |
| A call-off that is answered after the region was forced | Seed 8815 | The answer applies only to a region that is not opening, and a successor that is opening does not repeat its word |

Seed 8870 then showed a fault of the simulator's operator, who went through the rivals once. After a snapshot, the chosen region may learn of one rival only from another, so the operator now looks twice, and still names each once.

We considered drawing a new term in every planned switch too. Then nobody would ever serve in a term that another drew, which is the simpler rule.
It was not built: the region that yielded would forget that it did, and the takeover after a snapshot and the check of a racing change of rights both rest on that.

A tester's lead, read and not run, was a call-off after the successor had led and been put back. The region that resumed then reset no position, and so skipped the webhook calls
that its copies were owed. It now notes that it has heard its successor serve, and such a call-off ends as a forced promotion does.

A renewed term used to put the writes in flight in doubt, as `--over` and a sidestep did. `Record.LeadsSince` now says that the region has led throughout.

## A primary that has forgotten its regions

| Option | Why not, or why |
|---|---|
| It answers with a refusal, so its successor stops | The region with the oldest state goes on and says `Healthy`, and the live one refuses clients |
| It stops while it is being greeted | That ends with a restart or a cut link, and holds only at the gateways that were greeted |
| Derive the first primary's secret from the signing key, so that a snapshot has it | A removed follower has that key too |
| **It takes its name back, draws a new secret, and follows** | Chosen. It is what the manual promises of any old primary, and its own pushes end in unsent forks |

The danger is an unrelated cluster that shares the key, and whose address was given by mistake. So only a region that has copied the member's row from a primary sends the reminder,
and only to a region that has led one of its term's ancestors. This case is outside the simulator, whose regions all have a record. `test/regions` has it.

## What is left

A region that is restored to before its successor's promotion, and reaches nobody, cannot know of it. It serves until it does, and then follows, unless an operator has forced it meanwhile.
