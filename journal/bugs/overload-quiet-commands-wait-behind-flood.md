# Quiet commands waited behind a flood that had been let into the line

State: fixed. `23265a47` had it, from [the fix for wide floods](overload-wide-flood-hides-quiet-commands.md).

**Found by** [the measurement of level 10](../cost-of-level-10.md). Beside ten times the capacity from their own subject, quiet repositories' median wait had risen from about 130 ms to 800.

**Cause.** That fix let every command wait that seemed quiet. A wide flood has thousands of those, and the gate's other rules were made for a short line.
The gate's model showed the first three faults, and a build that logged the gate's state the last two.

| Fault | Rule now |
|---|---|
| Every other turn went to the oldest call, which by then was known to be the flood's. A line under 1,500 was never cut | While a quiet call waits, no new command gets a turn for its age. A line over 128 is cut |
| Reads and pushes counted wholly apart, so a repository seemed quiet once for each | Up to eight calls of a subject's other kind count |
| A command in line counted as one call, and a refused one as two, so the flood seemed quiet for longer | Both count as two |
| One idle moment started up to 1,024 calls from the line at once | A short backlog adds eight a millisecond from such a line |
| A quiet push's own first calls ranked its next behind the flood's new commands | A begun command's lead is fourfold, not twofold |

A repository's second push was also never quiet, and no command was once the line took half of its room. Now the bound follows a call's cost, and only the calls ahead count.

**Runs.** One cluster on three cores of a busy machine, whose gateways were restarted on each build in turn, three times. Its capacity was about 1,000 pushes a second.
The loads were those of `past-capacity`, over 2,000 repositories for 6 s.

| Quiet commands | `b598997d` | `23265a47` | Fixed |
|---|---|---|---|
| Beside 3,200 pushes a second: p50 in ms | 92; 74; 93 | 83; 98; 119 | 68; 62; 74 |
| The same, failed | 68; 2; 12 | 12; 21; 25 | 0; 0; 0 |
| Beside 10,000: p50 in ms | 424; 238; 282 | 412; 240; 538 | 136; 523; 152 |
| The same, failed | 178; 47; 94 | 23; 22; 34 | 0; 3; 0 |

The machine's other load moves these medians severalfold: six more runs of `23265a47` at ten times gave from 222 to 1,708 ms.

**Wrong guesses.** That requests shared a read before the gate, and so went uncounted. They do not.
Letting every begun command pass the new ones: a flood's begun commands then kept quiet ones waiting for a second.

**Cost.** More of a flood's first commands are refused after a wait, and not at once. In an overload whose line passes 128, a busy asker's new command may be refused though it was let in.
A subject that floods a repository with reads has its first push there go after those of quiet repositories.

**Tests.** `TestQuietCommandsDoNotWaitBehindAWideFloodOfTheirOwnSubject`, `TestAnIdleMomentDoesNotStartAFloodThatWaits` and `TestNoCommandOfAFloodPassesAQuietOneForItsAge`.
