# Giving a hook script a repository without keeping one

Scripts now run in [whole mirrors](hook-mirrors.md). This is the design that those replaced, and the account of a post-receive script's output, which still holds.

## The problem

A host's `pre-receive` scripts call `git rev-list` and `git diff`, so they need a repository with the push in it. An adopter's adapter kept a mirror of every repository for that.
A mirror is a copy that `erase` misses, and a clone for each push costs the monorepo's size.

## Options

| Option | Outcome |
|---|---|
| Let the webhook's token fetch the push with Git, into a partial clone | Not built. A clone without trees still has every commit. It would also have put held pushes into the fetch's caches, which are keyed by state |
| Fetch commits lazily too | Not built. As far as I know, newer Git does not fetch a missing commit while it walks |
| A shallow clone of a fixed depth | Not built. Git takes a shallow commit for a root and says nothing, so `rev-list NEW --not --all` would list old commits as new, and a check would pass or fail by chance |
| One call that returns an excerpt: the push, what it changes, and the paths that make the usual walks exact | **Taken** |

A test compares the excerpt with the whole repository for random updates, at depth zero. It fails when the paths are left out.

## What was wrong at first

The first version sent every reference, with its commit. The monorepo has 530,000, which by calculation would have passed a question's memory limit and refused every push. So the number is bounded, and a reference beyond the bound is added only if it is needed to make a walk exact.

## Figures

These are single runs on a machine with a load of 25 to 64, with the servers on three cores, so they show only the shape. The repository had 130,000 commits and 106,000 references.
The push changed one file, and the script ran `rev-list --not --all` and `show --stat`.

| | A whole `git push`, ms |
|---|---|
| No webhook | 114 to 131 |
| No other references, and depth 0 | 175 to 233 |
| The defaults: 5,000 references, and depth 1,000 | 1,050. Taken apart just after, the excerpt took 135 to 170, `index-pack` 109, and one `rev-list` 74 |
| 50,000 references | 2,040 to 2,220 |
| The defaults, for the first three pushes after an import and a restart | 5,260 to 6,800 |
| A branch on a commit 10,000 behind | 4,480 to 5,280, and once over the timeout of 9 s |

So the cost follows the push and the two bounds. The last two rows are not explained. My guess for the first is that each replica read the history, as it had no commit-graph yet. The second needs the 10,000 commits between, and was not taken apart.

## What a tester found

- Git's own sample `update` hook refused every push, for want of a file `description`. Other scripts call their siblings under `hooks/`, or read `hooks.*` from the configuration.
- `git grep` and `git ls-tree -l` fetch one file at a time, and passed the timeout on 600 files. I had assumed that scripts read only what a push changes. A small tree now comes whole.
- A `git push --mirror` in `post-receive` deleted from the mirror the 200 tags that the bound had left out. A documented limit had become a loss elsewhere. A `pre-push` hook now refuses every push from a repository that lacks references. It first refused only deletes, but Git does not show it those of `--mirror`.

## On the monorepo

It has 500,000 files, 650,000 commits and 530,000 references. Each push was a commit of one file through the API, on one node, and the script ran `rev-list --not --all` and `show --stat`.
The machine's load was 60 to 110, so trust the ratios. The columns add one change after another.

| ms for the push | Before | All references of a kind or none | And the two fixes below |
|---|---|---|---|
| To main | 250 to 320 | 77 to 96 | 62 to 84 |
| A new branch on main | 1,010 to 1,190 | 73 to 94 | 63 to 74 |
| On a pull request's commit | 1,840 to 1,970 | 680 to 720 | 89 to 112 |
| On a commit 10,000 behind | 1,810 to 1,960 | 1,130 to 2,920 | 390 to 490 |
| The first of those after a restart | Refused at 9 s | Refused at 9 s | 490 |

The first two columns also differ by some work on reads that came between them, which may explain part of the second row.

- Five in six of an excerpt's objects were the commits of the first 5,000 references by name. No script can rely on those, so it now gets all the branches or none, and likewise the tags.
- My guess for the slow first pushes, a missing commit-graph, was wrong. A new branch's absent old value was looked up as an id of zeros, and an absent id is searched for in every reference.
- `git show` reads `HEAD:.mailmap`. Git fetches a missing folder with all the folders inside it, so any push to another branch fetched 23 MB. The excerpt now has that file and the top folder, and the folders that `git diff OLD NEW` meets after a rebase.

What is left follows `--depth`, and the distance from the push's base to a reference.

## A post-receive script's output

| Option | Outcome |
|---|---|
| The pusher's gateway calls the post-receive webhook itself | Not built. The feed must call too, in case the gateway dies, so scripts would run out of order, and twice with two servers |
| The caller of the webhook hands the reply to the pusher's gateway | Not built. That is a new message between any node and any gateway, and every repository with an ordinary webhook would wait |
| **The pre-receive reply says that the repository has such a script. The gateway then asks that server for the output, and starts nothing** | **Taken.** It needs no setting, and delivery is untouched |

It needs both webhooks to reach the same server, and the pusher waits the feed's 200 ms.
