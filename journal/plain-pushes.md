# A plain push to the monorepo

**The problem.** An engineer's `git push` had been timed at 18 to 60 s, beside a repack, with 530,000 references. With a narrow advertisement it took 0.45 s.

**Where the time goes.** `send-pack` hands `pack-objects` every advertised id that the clone has, as a commit to leave out. `prepare_revision_walk` inflates and parses each one, and each tag's target.
Over HTTP, three processes also parse the whole advertisement. Both cost the same for each reference, whatever is pushed. These are single runs on a busy machine:

| Advertised | Git 2.39 | Of that, `pack-objects` | Git 2.56 |
|---|---|---|---|
| All 530,000, to a clone that has their commits | 8.5 s | 5.1 s | 8.3 s |
| 30,000, with `refs/pull/` hidden | 0.89 s, and 3.3 s as a gateway's first | 0.49 s | 0.81 s |
| The same, from 20,000 commits behind | 0.85 s | 0.59 s | |
| The same, from a blobless clone | 0.76 to 1.4 s | | |
| Narrow | 0.11 s, and 0.30 s from the blobless clone | 0.005 s | |

We could not bring back the 18 s. It may have come from the repack beside it.

**Nothing is left out by default.** The server speaks first, and does not know what the push is for.

| Left out | What would change |
|---|---|
| Other people's branches | Git sends a zero old value and skips its fast-forward check, so the server could not tell a forced push from a mistake. A delete by a short name fails in the client |
| Tags, or references that the pusher may not write | `--tags` and `--follow-tags` send them all again as new |
| `refs/pull/` | `--mirror` and `--prune` delete only what they are told of |

**Choice.** The manual has the recipe, and a push prints it if its advertisement was over 2 MiB. That goes by size, since a gateway cannot see the client's time. Git sends `quiet` when no terminal is attached, so scripts see nothing.
A push with all references advertised is as slow as before. This added about 50 lines.
