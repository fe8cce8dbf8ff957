# A lost deletion or rewind makes no unsent fork under a successor that runs an earlier release

State: fixed. 0.8.0 works with no region that lacks marks, so the weaker proof below is deleted, and only a mark spares a fork.
That holds for copies that an earlier release made too, as the proof is asked of the program and not of its data.

**Found by** the eighth independent test of regions. One follower alone had a push that tagged a commit and fast-forwarded `main` to it. The primary was put back to a snapshot, took other pushes, and yielded.
The successor had no mark at that position, as it ran 23265a47 or made its first copy 4,200 pushes later. The follower overwrote the push and made no fork.

**Cause.** Without a mark, it counted as proof that the primary had the objects, under any name.

**Fix.** A primary says that it keeps marks, and then nothing weaker counts. With an earlier release, each of the follower's references must fast-forward to the primary's of that name, or be a branch that is merged into its default one.

A deletion, a rewind and a new branch at a commit of the default one pass that check. So the follower also reads its last 1,000 entries, and makes the fork if a difference would undo one of those.

**What remains.** With an earlier release, such a push still looks like lag if it is older, or if one copy joined it with other pushes: a new branch with another push's objects, or a deletion with that branch's creation. No commit is lost.

**Why the follower cannot know.** Take one primary that gets a branch with a new commit, merges it and deletes it. Take another that is put back to before that branch, and gets the commit on its default one, and one more write.
The follower has the same entries in both, and the successor the same references, position and past. Only their ids differ, which are hashes of entries that neither has.
A fork for each such difference would be one for [every follower that lags in a switch](regions5-planned-switch-in-upgrade-makes-unsent-fork.md), and no purge of the parent reaches it.

**Cost.** A follower that lags where the primary has no mark makes a needless fork. That includes a switch to an upgraded region from one that is not.
With an earlier release it does so if it missed a forced push, the deletion of anything but a merged branch, or updates of over 256 references.
It also does if it missed an update of a branch that was lately deleted or forced, or the deletion of one that was lately created with no object.

**Test.** `TestALostPushOfOnlyReferencesIsKeptWhicheverReleaseMadeTheCopies`.
