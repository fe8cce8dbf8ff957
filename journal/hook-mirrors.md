# Running hook scripts in whole mirrors

## The problem

Scripts ran in [an excerpt](hook-scripts.md): a shallow and partial clone, made for each push. Git takes a shallow commit for a root and a missing reference for an absent one, and says nothing.
Outside testers showed eight ways in which that gave a script a wrong answer or failed it, and a writer could choose some of them. No bound on an excerpt is safe, as the writer chooses the repository's size.

## Options

| Option | Outcome |
|---|---|
| Refuse a push whose excerpt is incomplete | Not built. That is every push to a repository of over 1,000 commits |
| A whole clone for each push | Not built. It would cost the "first copy" below each time |
| `git fetch` into a mirror | Not built. Git would stay with a hung gateway, and writes a file for each reference. The server speaks the protocol itself, and writes one `packed-refs` |
| Follow the events, and not list the references | Not built. It would make the cost follow the change, but needs its own handling of resets and of trimmed history. A listing is right whatever has happened, and pushes that wait together share one |
| Use the old excerpt as the quarantine, and prove it complete with `rev-list --objects --not --all` | Not built. The quarantine would hold old files, which a size check that lists it would count, and the proof reads every reference |
| **A cache of mirrors. The replica sends what the push adds, and names the commits that it builds on** | **Taken.** A mirror has all that any of its objects reaches, so having those commits is the proof |

- A mirror's key is its name and a hash of the stored name, the first generation and the time of the last prune. The server asks every 10 s whether that still holds.
- No mirror outlasts its process. So none needs syncing to disk, and a server that has stopped holds nothing that an erase could miss. The price is a first copy after each restart.
- The index is the one thing that scripts write and need again, so it is kept beside the mirrors.
- `POST excerpt` stays as it was, since 0.8.0's manual offers it to other webhooks and 0.8.0's hook server uses it during an upgrade. This release's server uses only its `added_only`.

## A wrong guess

I meant to make each script's token with `POST tokens`. A token with `write` scope, which the manual advises, may make none. So `GET excerpt` makes one, which can only read.

## Figures

**The machine was busy:** its load was 100 to 130 on 32 cores, and three nodes, the gateway and the hook server shared four of those with other work. Each is one session, so these show only the shape.
A push was a commit of one file to the default branch, through the API. The check ran `rev-list NEW --not --all` and `show --stat`.

| | `make-monorepo` at scale 0.1 | Git's own default branch |
|---|---|---|
| Commits; references | 64,975; 52,964 | 83,404; the branch and its tags |
| The mirror | 105 MB | 323 MB |
| No webhook, four pushes | 84 to 342 ms | 67 to 349 ms |
| The first copy | 60 s, with six pushes refused | 106 s, with eleven refused |
| Then, with the check, seven pushes | 520 to 704 ms | 186 to 302 ms |
| With a script that does nothing, five pushes | 279 to 323 ms | 122 to 166 ms |

The excerpt's 62 to 84 ms on the whole monorepo is lost: a push now costs a listing of the references, and a script's `--all` reads them all, as under Git.
The monorepo at full scale was not measured. It has ten times the references. The first copy was not taken apart.
