# A flood over many repositories had quiet commands refused, and an admin's

State: fixed in the model of the gate, by [the one line](../one-line.md). A real flood of ten times the capacity has not been run since.

**Found by** the row `past-capacity`, in which 537 quiet commands failed at ten times the capacity. On three cores, with such a flood over 2,000 repositories,
453 quiet commands failed, which was most of those sent during it. So did all twelve tries to protect a branch of the busiest repository.

**Causes.**

1. A command was quiet by comparison with those that were let in. In a heavy overload only the quiet are let in, so they became the usual, and were refused at a line of 64.
2. A flood's first command in each repository looks quiet, and kept that rank while it waited, however many more followed it.
3. Subjects were compared only within a repository, so such a command ranked with anybody else's first.
4. An admin's calls shared the usage of the repository whose flood they might end.

**Fix.** A command that is quiet beside all who ask may wait. Those that wait are ranked again four times a second. A subject's calls elsewhere raise its usage up to fourfold.
Calls that need `admin` scope count only among their subject's. The same flood, of one subject throughout, then failed 26 quiet commands and none of the admin's. These are single runs, and the steady load beside the second was an eighth lower.

**Tried.** Calling every command quiet that has an eighth of the usual usage, with no bound of its own. That let in more than could be served, and quiet commands waited for 620 ms in place of 30.

**A second attempt** [told more of the flood apart](overload-quiet-commands-wait-behind-flood.md). In three real runs at ten times the capacity, 0, 3 and 0 quiet commands failed, where 23, 22 and 34 had.
Allowing more calls while quiet commands wait made the last test pass. It was not kept, as it doubled their median wait in the model.

**A third attempt** let a quiet command wait for twice `queue_time`, since all that the last test refuses have run out of that. The test then passed, and it was not kept.
Over 30 s of the model and three seeds, it spared 2 to 4 of 400 quiet commands, but raised their median wait from 4 s to 7. In a cluster half as fast, half were refused with it and without.

**What was left then.** At ten times the capacity, refusals leave about a tenth of it. If the flood's first commands are more than that, and have the quiet ones' subject, nothing at the gateway tells the two apart, so some of each are refused.
Only [cheaper refusals](../serving-an-overload.md) would help. Give bots subjects of their own.

**Cost.** At the start of a wide flood, its first commands wait for seconds and hold their connections before they are refused. They may take half of the room for waiting.

**The last fix.** The quiet commands ran out of `queue_time` because the gate was at its tightest, and its small batches left nothing beside the refusals.
Behind a long line nobody is quick anyway, so the places now grow with the line. The test then passes with its workload and its cost of a refusal unchanged.
The limit above still holds for a flood that is wider or heavier yet: a first command says nothing about those that will follow it.

**Tests.** `internal/base/admission/flood_test.go`.
