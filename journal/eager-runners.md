# Idle processors buy shorter waits

This decision stands.

## The problem

At 2,000 pushes a second with their reads, the servers used 6 of 16 cores, and a push still took 9 ms. Each process needed one to two cores, so its first runner was always busy,
and a second joined only after a task had waited 0.4 ms. A push takes some twenty turns in three processes. Nobody polled the sockets while the only runner checked a pack.

## The options

One cluster was switched between the settings, in a rotating order, for 3 s each. Cells are three runs on a quiet machine with 16 cores for the servers.

| Another runner after; sockets polled each | A push's p50, ms | Its p99 | Processor ms for a push |
|---|---|---|---|
| 400; 200 µs | 9.7, 9.4, 9.0 | 140.5, 31.6, 17.4 | 3.2, 3.2, 3.1 |
| 100; 50 | 7.5, 6.6, 6.7 | 23.9, 16.1, 16.7 | 4.2, 3.9, 4.2 |
| 30; 30 | 6.4, 5.5, 5.9 | 28.9, 11.1, 12.8 | 4.9, 4.5, 4.5 |
| 100; 50, and one runner always polls | 5.0, 4.7, 4.5 | 19.2, 12.8, 9.7 | 5.2, 5.0, 5.0 |

An earlier trial on 8 cores had found sooner runners dearer and no quicker. It is a trade, so neither setting is right everywhere.

## The rule

A process takes the last row while it uses half a core or more, and three tenths of its processors' time is idle. Otherwise it takes the first. So the extra time is spent only where nothing else wants it, and a sparse node does not even measure.
Idle time comes from `/proc/stat`. The process's own use would not do, as it cannot show the neighbours.

Processor time for a push at half load is therefore no longer a measure of capacity. Compare costs in a closed loop.

## One limit was not enough

In [three pairs of runs](sharing-against-0.7.0.md#the-other-rows), the median at 2,000 pushes a second had risen from 4.0 ms to between 4.4 and 6.1. We guessed that [the rule for the peak](capacity.md) fired too soon.
**It did not matter.** These are alternated runs of 6 s on a quiet 32-core machine. The host stole under 1%, but 3.7% in the run marked *.

| | Median, ms | p99 | Processor ms for a push |
|---|---|---|---|
| `6adb15dc` | 4.7, 4.3, 4.3 | 22.5, 12.2, 10.1 | 4.78, 4.77, 4.72 |
| `3cc06954` | 4.2, 4.3, 4.5 | 10.6, 10.8, 11.6 | 4.72, 4.77, 4.89 |
| `2d568ce2` | 4.6, 4.8*, 4.5 | 10.8, 11.9*, 10.9 | 4.88, 4.89*, 4.83 |
| The same, never at its peak | 4.4, 4.5, 4.5 | 11.4, 10.9, 11.4 | 4.88, 4.83, 4.89 |

But eager processes use 9.8 of the 16 cores there, which leaves little over a third idle. The newer build takes 2% more, and stolen time is not idle either.
Once under three tenths, a process turns thrifty, which frees the time, and so it turns eager again. We made that happen with 2,400 pushes a second, in runs of 3 s.

| Median; p99; processor ms. The stolen part is in brackets | One limit | Eagerness lasts until 12% is idle |
|---|---|---|
| First pair | 5.2; 12.3; 4.1 (0.3%) | 4.3; 11.8; 4.5 (0.4%) |
| Second | 10.4; 23.7; 4.0 (27%) | 9.2; 22.5; 4.3 (24%) |
| Third | 5.7; 15.0; 4.3 (4%) | 6.8; 15.6; 4.5 (14%) |

Only the first pair is clean, and only the first two are alike. Eagerness now lasts until a fifth is idle, which keeps it clear of the peak. That value was not timed. The first pair left about three tenths idle, so it should not differ there.
