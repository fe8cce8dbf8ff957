This decision stands.

# What a reader may see of deleted commits

**Problem.** A repository keeps what was deleted or forced away for its whole `history`, so that the push can be undone. Its feed showed every old
and new id to the read scope, and a fetch served any stored object by id. So anyone could list two weeks of deleted branches of a public repository and
fetch them. The contents API already refused such ids. A test with a read token showed both halves.

Four things had to keep working: a fetch that lists the references just before a forced push, a job that fetches the commit of an event, a partial
clone's fetches of files by id, and undoing a push. An ordinary fetch must not pay for a walk.

## Options

| Option | Why not |
|---|---|
| The feed needs write scope | It stops every follower with a read token. An id from a log or a page still gives the commit |
| Serve only what a reference reaches | A clone of a busy repository fails whenever a branch goes between its listing and its fetch |
| Serve an id only to a client that was told of it | Over HTTP the listing and the fetch may reach different gateways, and Git carries nothing from one to the other |
| A grace for fetches, and the feed as it was | Whoever polls the feed gets every mistake within the grace |
| Trace files and folders too | Each lazy fetch outside the default branch's tip would start `git rev-list --objects`, and `git blame` in a partial clone makes one for each version. A clone of a branch that was later forced could not check it out |
| **The feed withholds unreached ids, and fetches of commits and tags have a grace of ten minutes** | Chosen |

A writer is not confined. It can point a reference at any stored id, so a check of its fetches would protect nothing.

An update to a withheld id is left out whole. A first draft emptied its `new`, which a released program would take for a delete.

## Cost

Replicas index references by name, so to prove that a want is a tip they would scan them all. The gateway has the listing that it has just served, so it
looks there, and asks for a check only if a want is not in it. Each chunk of that cache has a 128-byte filter of its ids, made on first use.

| Fetch | Added work |
|---|---|
| By a writer | None |
| Of the default branch's tip | One comparison |
| Of another tip, among 30,000 references | 47 µs at the gateway (`BenchmarkOneValueAmong30000`, on a busy virtual AMD EPYC) |
| Of a value that was replaced in the last second | A look at the entries in memory |
| Of files and folders | One more lookup for each |
| Of any other commit, or of a tip that another gateway listed | The contents API's test of reachability |

A page of events for a reader costs one more question to a replica, unless it has no updates.

## What is left

The id of a file or folder works as a key to it until it is pruned. No answer to an ordinary request gives a reader such an id of deleted content. But a reader can
confirm a guess at a whole file. And haves are not checked, as that would be a walk in every fetch: a client that knows a deleted commit's id, and claims
to have it, may be sent a delta that names one of its objects. `hidden_from_fetch` makes both checks, and `repo erase` removes the objects.
