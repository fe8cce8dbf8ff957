These decisions stand.

# Forks

## The problem

A fork was a clone and a push. For Git's own history that took 87 s and 1.5 GB. A forge makes forks all day, and most are never pushed to.
The aim was under a second and almost no disk, without letting a fork show what only its parent has, and without tying the two together when one is purged.

Only the chosen design was built. The others were rejected by argument, and have no numbers.

## Sharing the objects

| Option | Why not, or why |
|---|---|
| An object pool, as Git's alternates give | A pool can never be pruned without asking every member, it is a third repository to replicate, and purging the parent destroys nothing |
| The fork reads through to its parent | The parent could not be pruned or purged alone, and a read of one repository would depend on the position of another |
| Each fork is a namespace of one repository | All forks would share one sequence of entries, one digest and one repair |
| **Hard links to the parent's packs** | Chosen. The file system counts the references, and each repository keeps its own list of packs |

Only packs of Git's are linked. A thin pack grows in place, so a link to one would carry the parent's later pushes. The parent therefore completes its thin pack
first, unless that is under 64 KB, in which case it is copied.

Links alone stop sharing at the parent's next repack, and a repaired fork would be a full copy. So a fork's repack links to its parent's present packs and has Git pack only
the remainder (`--keep-pack`). The same step serves after a repair, a restore and a prune. With the parent just repacked, 10 forks of Git's history followed in 5.6 s
of one node's housekeeping, and the node was back at 322 MB.

The first plan was that a prune ends the sharing. That would have turned one leaked secret in a parent with a thousand forks into a thousand copies. Instead a prune or a purge
gives each fork that links to the destroyed packs a purge of its own, which links again.

## Making the fork

| Option | Why not, or why |
|---|---|
| An entry that names the parent's position | Every replica would need the parent's references as they were then. One that is ahead, or replays the entry a week later, no longer has them |
| A create, and then an update of the references | A crash in between leaves an empty fork |
| **One create that carries the references** | Chosen. The entry is complete in itself, and the parent is only a place to find objects, as a peer is. It costs time and space by the reference: 50 ms for 1,016 and 0.3 s for 30,001 |

## Keeping the parent's objects out of reach

The links carry hidden and forced-away objects and, after a repack, later pushes.

| Option | Why not, or why |
|---|---|
| Copy only what the fork reaches | That is the 87 s |
| A bitmap for each fork that masks the linked packs | Every path would be right by construction. But it takes a walk of the whole history before the fork's first use, on each replica and after each repack |
| Trust whatever is in the fork's own packs, and check only the linked ones | A repair's thin pack can bring a hidden object into the fork's own packs as a delta's base. The answer would also differ with how a replica is packed |
| **Check reachability where an id comes in** | Chosen: the wants, haves and shallow commits of a fetch, and what a push names without bringing it |

A push must be checked too. Otherwise a pusher who knew a hidden commit's id could set a branch to it, and fetch that. To keep this cheap, the push's trees are compared with those of the commits
that it builds on, which leaves only those commits to judge. For an ordinary push that is the branch's old value, and no history is read.

What a fork's history reaches can differ between replicas, as they trim old entries at different times. The verdict is therefore "missing object", which blames no replica,
and a replica that replays a push which a majority accepted does not check again.

## Refusals that tell nothing

The first check replaced a refusal by "missing object" if the push had read a relative's object. A test that sends about 250 requests to two clusters, of which one
hides the guessed secret, found that the answers still differed: in which id was named, in "referred to as what it is not", and in which of two faults came first.
With the same requests to a repository that has `hidden_from_fetch`, and to a fork that had been purged and made again, 336 answers differed.

| Option | Why not, or why |
|---|---|
| One reason for every refusal | Pushers lose the true cause, and the verdicts still differ |
| Conceal each refusal where it arises | Tried first. Each new check, such as that of a tree's depth, needs its own, and the order of faults still shows |
| Always check with the foreign objects masked | Every push would pay for a test of reachability, which for an old file runs `git rev-list` |
| **Check as usual, and take any refusal from a second check with those objects masked** | Chosen. The answer is by construction that of a repository without them, and an accepted push pays nothing more |

A staged pack is always checked with the mask, as staging changes the file.

Git lengthens an abbreviated id until no stored object shares it, so `%(describe:abbrev=4)` in an archive told of the ids of hidden objects. A fixed `core.abbrev`
does not override that placeholder. Git now makes such an archive in a folder that has only the objects which it needs.

What remains follows from storing an object once. A writer pushes a guess at a file in an odd encoding, and sees whether a fetch returns that encoding, or whether the quota has shrunk.
No option below closes both at a price that forks can pay, so this is still open.

| Option | Why not |
|---|---|
| Store a pushed object again | It lasts until the next repack, which a writer can bring about. Git also chooses for itself which copy to send |
| Encode afresh in small fetches only | The writer clones instead |
| Encode every pack of a fork afresh | A clone of Git's history takes 132 s of processor time instead of 1.6 s |
| Encode afresh only the commits that the fork has added | A fork with a long history of its own pays as much, and any bound on that is passed by padding. It does nothing for the quota |
| Charge a quota by the bytes that were pushed | A fork that follows its parent would be charged for the parent's history, and the sum would have to be stored and repaired |
| Keep what is hidden in packs that forks do not link to | This would close both for hidden references. But a parent must be repacked before its first fork and whenever it hides more, and its packs need a new mark |

## Bringing a commit to the parent

Linking in the other direction would give the parent a stranger's objects, and make every parent pay for these checks. The gateway instead fetches a pack from the fork and pushes it to the parent.
That needs nothing new in the protocol, lets the parent's webhook scan the objects, and works between any two repositories. It took 39 ms for one commit.

## What the simulator found

- The coordinator rejects waiting pushes by the values that a winner saw. It took a fork's create for a push that had seen its references absent, and told a later push that it was stale.
- With forks, the seeds took other paths, and one showed an older fault: a gateway crashed if a node answered one probe from two disks, both of which were members during a move.

## What is left

`verify` and the scrub read the shared packs once for each fork. Each new fork walks its default branch in the background for the ancestors that advertisements name,
which takes about 0.3 s of processor time on Git's history, though its parent has that list.
