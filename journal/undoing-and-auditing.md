# Undoing and auditing

The decisions stand: a restore to a point in time is one ordinary push, `forced` is worked out when an event is read, and a second import starts from all the cluster's commits.

## Going back

A backup held one state, so a run after a bad forced push replaced the good one. `restore --force` also blocks the repository and writes in several steps.

An event has each reference's old value, so the first event after the point gives that reference's goal. The command lists the references first and expects those values in one push.
That gives atomicity, the repository's rules, and safety for a push that lands meanwhile, with no new operation for replicas to vote on. It does not try again after a lost race, as that would undo the winner.
It goes by Git's protocol because the API's 4 MiB hold only about 28,000 updates. Putting back 61,016 references took 2 s.

The hard case is the usual one: a repository that was quiet for a month and was spoiled today. Its first kept event is later than the time asked for, and nothing says when the state before it began.
Storing the time of the last trimmed entry would have changed the stored format, and would be missing from data that is trimmed already. So the answer 410 gives `kept_since`, from the node's `history`.
That is wrong for a while after `history` is raised, which the docs say.

Each bundle lists every reference already, so a backup needed only a time and a position for each, and to keep a chain for a while after a new one starts.
A manifest for each state was rejected: an erase would have unpacked each chain once for each of its states.

## Forced

A vote knows whether an update was forced only for the branches whose rewinds it records, and for those under `no_force`. Recording it for all would add a read of a commit to each push, and a walk to each forced one.
So the replica that serves an event uses the recorded rewinds, and otherwise walks. This also covers events from before the upgrade. The price is that the answer can be unknown, after a prune or past a bound on the walk.

## Importing again

The scratch repository had the last 100 commits of each changed reference, without files. A reworded commit reuses its files, so the source did not send them, Git's check of connectivity failed, and the import cloned.
A rewrite or a new branch further back failed too. Now the scratch repository has every commit and no folder. Git's fetch is expected to fail, and its pack is completed from the cluster.

We expected all commits to cost more than the last 100. In a history with merges they cost less, because a depth of 100 reaches far, and came with every folder.
On Git's own history, from a `file://` URL on a busy machine:

| Change at the source | Before | Now |
|---|---|---|
| One new commit | 17 to 22 s, and 74 MiB to and from the cluster | 3 to 5 s, and 34 MiB |
| The tip is reworded | 65 s, with a whole clone | 3 s, and 34 MiB |
