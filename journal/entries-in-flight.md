# One entry in flight, or a pipeline

**Keep one entry in flight.** With 30 ms between replicas, a pipeline cuts the median push to a busy
repository by 15 to 30%, and makes its reads up to three times slower. With 2 ms it saves at most 2 ms
of about 12. It does nothing for a fleet or for a single branch, and it complicates every part of failover.

## The problem

A push takes two round trips between replicas: the vote and the record. If the repository has an
entry in flight when the vote ends, the push also waits for that to commit: half a round trip on
average, and a whole one at worst. Everything that waited goes into the next entry, so this costs
latency and sets no limit on pushes a second. Is that wait worth removing?

## What was built

The patches in `experiments/pipeline/` are against `5147e91`.

| Patch | What it does |
|---|---|
| `delay.patch` | Holds what a node writes to another node's message connection for half the round trip. Every build has it. Alone, it is **one** below |
| `pipeline.patch` | Up to 64 entries in flight, committed in order. A replica records all that are ready with one fsync, and acknowledges after it. Probes count every recorded entry. **It does not survive failover** |
| `linger.patch`, `witness.patch` | Two small changes to one entry in flight, described below |

Votes, majority and the witness rule are unchanged. A push keeps its turn until it commits, so entries in flight never conflict.

```sh
git worktree add ../flight 5147e91 && patches=$PWD/journal/experiments/pipeline && cd ../flight
git apply $patches/delay.patch && go build -o one ./cmd/quorate
git apply $patches/pipeline.patch && go generate . && go build -o pipeline ./cmd/quorate
taskset -c 0-3 $patches/measure.py ./one ./pipeline --round-trip 30ms
```

## Measurements

Three nodes, a gateway, a control and the load shared four cores and one disk of a 32-core AMD EPYC
virtual machine. The builds ran alternately, three times each, for 3 s after 1 s of warm-up. Cells
give the median run and the range. `runs.csv` has all 252 runs. None broke a promise by
`quorate bench`'s checker, failed a request or marked a replica wrong.

| Workload | `quorate bench` |
|---|---|
| N clients | `contend`: one repository, a branch each, closed loop. With "reads", five for each push |
| Hot, Fleet | `fleet` at 300 pushes and 1,500 reads a second, open loop, on 1 repository or 500 |
| Swap, Land | `monorepo --narrow` with 8 bots on main, by compare-and-swap or by landing. No reads |

Other work ran on the machine, and on those cores. **Trust the medians at 30 ms. At 2 ms a difference
under 15% is within the noise, and p99 says little anywhere.** The gateway had no delay to any node;
a distant one would add to both builds' waits.

| Series | Load average | The four cores were busy | Mean fsync, ms | Mean delay each way, ms |
|---|---|---|---|---|
| `first-probe` | 32–226 | 20–99% | 0.9–3.2 | 15.1–16.1 |
| `30ms` | 355–707 | 69–100% | 0.9–2.7 | 15.1–18.0 |
| `2ms-busy` | 125–612 | 37–97% | 0.7–2.6 | 1.1–1.8 |
| `2ms` | 7–28 | 35–72% | 0.7–2.7 | 1.1–1.4 |
| `linger` | 121–536 | 67–99% | 1.5–8.7 | 15.2–18.8 |
| `down` | 39–290 | 10–65% | 0.6–5.7 | 15.1–15.6 |

### 30 ms

| Workload | Pushes/s: one | Pipeline | p50 ms: one | Pipeline | p99 ms: one | Pipeline |
|---|---|---|---|---|---|---|
| 4 clients | 44 (43–44) | 59 (56–59) | 98 (97–101) | 69 (68–70) | 106 (102–106) | 74 (74–119) |
| 16 clients | 165 (163–165) | 208 (197–213) | 102 (101–103) | 74 (72–75) | 110 (110–115) | 180 (95–263) |
| 64 clients | 587 (577–623) | 704 (693–747) | 108 (104–111) | 89 (85–91) | 138 (123–157) | 126 (121–141) |
| 4 clients, reads | 41 (40–41) | 52 (52–52) | 93 (93–93) | 67 (67–68) | 151 (99–151) | 81 (80–84) |
| 16 clients, reads | 156 (154–158) | 187 (181–187) | 92 (91–93) | 71 (69–72) | 123 (120–138) | 80 (79–154) |
| 64 clients, reads | 362 (325–521) | 304 (280–533) | 102 (98–107) | 84 (79–90) | 502 (151–875) | 859 (146–1,088) |
| Hot | 297 (296–297) | 296 (296–297) | 104 (104–105) | 88 (88–90) | 139 (131–139) | 120 (108–142) |
| Fleet | 295 (295–295) | 295 (294–295) | 77 (77–80) | 77 (75–80) | 128 (126–141) | 122 (111–171) |
| Swap | 10.7 (10.7–10.7) | 10.7 (10.3–10.7) | 95 (95–96) | 94 (94–97) | 99 (99–99) | 106 (100–139) |
| Land | 61 (59–61) | 61 (59–61) | 130 (130–135) | 132 (131–134) | 135 (135–152) | 143 (135–143) |

| Cost | One | Pipeline |
|---|---|---|
| Hot: reads, p50 ms | 6.4 (6.2–6.7) | 18.3 (18.1–18.6) |
| Hot: entries for 1,190 pushes | 117 (115–120) | 1,190 (1,190–1,192) |
| Hot: fsyncs on all nodes | 351 (345–363) | 1,972 (1,858–2,247) |
| Hot: the servers' processor time, s | 7.4 (7.0–7.8) | 8.8 (8.2–9.2) |

A read waits for what a majority has recorded. With one entry in flight, that is often committed
already. With a pipeline there is always more, and each push begins with such a read for its advertisement.

Two runs of each build with 64 clients and reads had a p99 of 0.5 to 1.1 s. The cause was not found, and that row decides nothing.

### 2 ms

| Workload | Pushes/s: one | Pipeline | p50 ms: one | Pipeline | p99 ms: one | Pipeline |
|---|---|---|---|---|---|---|
| 2 clients | 203 (186–242) | 187 (169–194) | 9.0 (8.1–9.9) | 9.6 (9.3–10.5) | 30 (15–40) | 30 (23–35) |
| 4 clients | 317 (282–322) | 353 (296–405) | 12.2 (10.9–13.2) | 10.2 (9.6–11.1) | 30 (20–47) | 57 (19–72) |
| 8 clients | 639 (401–731) | 735 (620–798) | 12.3 (10.7–15.6) | 10.3 (9.6–11.8) | 22 (22–111) | 23 (19–27) |
| 2 clients, reads | 152 (145–153) | 159 (138–165) | 8.7 (8.6–8.8) | 8.2 (8.0–8.8) | 15 (13–26) | 15 (11–30) |
| 4 clients, reads | 249 (231–258) | 257 (237–265) | 10.1 (9.8–10.7) | 9.1 (8.8–9.6) | 22 (18–51) | 45 (17–59) |
| 8 clients, reads | 325 (286–416) | 381 (351–451) | 13.4 (11.2–14.8) | 11.8 (10.2–11.8) | 46 (28–56) | 43 (23–43) |
| Hot | 294 (292–294) | 294 (293–298) | 13.0 (12.2–16.7) | 11.3 (9.4–16.2) | 77 (33–236) | 89 (27–191) |
| Fleet | 294 (294–296) | 294 (294–294) | 11.2 (10.3–12.4) | 10.1 (9.4–12.7) | 117 (24–177) | 21 (20–155) |
| Swap | 107 (90–113) | 107 (91–116) | 9.2 (8.6–9.5) | 9.0 (8.6–9.6) | 16 (14–46) | 16 (11–46) |
| Land | 457 (437–469) | 483 (366–496) | 15.9 (15.3–17.2) | 15.3 (15.1–19.0) | 36 (34–43) | 39 (31–50) |

An earlier series, `2ms-busy`, had the pipeline between 2% behind and 28% ahead with N clients. It was
behind on Hot (p50 16.7 ms against 14.5) and on Fleet (20.4 against 12.2), which did not repeat on the quieter machine.

## What the pipeline would still need

This is reasoned from the code, and not tested.

| Part | Today | With a pipeline |
|---|---|---|
| Stored row | One recorded entry | A list, each with its epoch and packs, in a new data version. The patch writes them but never reads them back. Pruning, log cleaning, staging, `View.Pack` and `Install` must protect them all |
| Replacing an entry | Overwrite it | If the id differs, drop all later ones in the same write. If it is the same, **keep** them: they may have committed. The patch drops them, so a second failover could lose an acknowledged push |
| Settling | Adopt the orphan with the highest epoch | Fetch every list with its packs. Take the highest epoch position by position, and stop at a gap or where the parent is not the entry just chosen. Commit that chain before any vote, as the turns that kept pushes clear of it are gone |
| A missed run | Run it on the published state | An entry's parent may be unpublished. Either wait for it, as the patch does, and adopt up to 64 entries one round trip each; or give views recorded references and objects |
| Reads | A flag for one recorded entry | A count (built), in a new wire version: an old gateway would ignore it and read stale data. A dead tail must be dropped when another entry is published at its start, or readers wait for up to 64 empty entries |
| Resolve | One entry of the new epoch kills every orphan | That entry must follow the whole adopted chain. Orphans at later positions outlive it, and are dead only because settling checks parents. All pushes in flight become uncertain together (built) |
| Moves, repair, the simulator | Know of one recorded entry | Must learn of the list. The simulator does not build with the patch |

## Two cheaper changes

Neither is part of `5147e91`.

**Linger.** After a commit that took over 10 ms, hold the next entry for a fifth of that time if
ballots are open. A client that was just answered needs slightly more than a round trip for its next
vote, so it just misses an entry. It changes only timing. At 30 ms:

| Workload | Figure | One | Linger |
|---|---|---|---|
| 16 clients | Pushes/s | 165 (148–166) | 205 (193–210) |
| 64 clients, reads | Pushes/s | 433 (387–457) | 332 (303–412) |
| Hot | p50 ms | 106 (104–110) | 97 (94–105) |
| Hot | Reads, p50 ms | 6.7 (6.1–8.0) | 6.3 (5.3–9.7) |

That is most of the pipeline's gain for 16 clients, and half on Hot. But the fifth is fitted to
clients that never pause, it lost with 64 (the row with the unexplained stalls), and a slow disk would set it off too. Not recommended.

**Ask the witness early.** With a member down, the coordinator needs its own acknowledgement, which
counts only once another node has heard of the write (rule 9). It asks after the other's acknowledgement,
so a commit takes two round trips. The patch asks at once if a member is down. At 30 ms, with one node killed:

| Workload | Figure | One | Pipeline | Witness |
|---|---|---|---|---|
| 16 clients | Pushes/s | 105 (89–109) | 165 (155–165) | 150 (147–151) |
| Hot | p50 ms | 168 (166–170) | 160 (158–162) | 115 (115–121) |
| Hot | Reads, p50 ms | 37 (37–40) | 61 (56–61) | 20 (19–21) |
| Swap | Pushes/s | 8.0 (7.7–8.0) | 8.0 (8.0–8.0) | 10.7 (9.7–11.0) |

These 33 lines get most of the pipeline's gain or more, and send nothing extra while all members are up.
The simulator's default seeds pass with them on `2511360`. The product now does this, in `proposal.tally`.

## Wrong guesses

- **That the pipeline would save its half round trip and cost nothing.** Its first build gained only
  6 ms on Hot, with reads at 27 ms (`first-probe`, cut short). A probe waited for the furthest of the
  first two answers, often the coordinator's. It now waits for the least position that covers a majority.
- **That a push would wait half a round trip for its entry.** Clients in a closed loop fall into step with
  the entries and wait almost a whole one, so `contend` flatters the pipeline. Hot is the fairer figure.
- **That the largest avoidable wait was on the calm path.** It was the witness, with a member down.

## Why one entry stays

The pipeline pays only where replicas are far apart and one repository has several branches being
pushed at once. It then saves at most one round trip of the three that a push takes, for slower reads and over five times the fsyncs on Hot.
On one branch the next push cannot vote until the last has committed, so there is never a second entry
to send. Speeding that up would take votes on uncommitted state, which was not built.
