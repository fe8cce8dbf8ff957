# Learners in a move, and the operator's choice at a reopening

Both decisions stand.

## A move made pushes wait

A move went straight to a joint configuration, whose new members count at once. With two of three members replaced, no push had a majority
until a copy ended. `TestPushesDoNotWaitForTheCopyOfAMove` slows the copy of 12 MiB to 32 KiB/s. Before the change, its first push was refused
when two nodes were drained. Going from three replicas to five was refused too, once one old member was down.

| Option | Verdict |
|---|---|
| Only replace one member at a time | Not enough. With a kept member down, the new one is needed at once. So it is when a reopened group of one grows |
| A flag on the joint configuration which says that `next` does not count yet | Unsafe in a rolling upgrade. An older coordinator would ignore the flag and end the move, while a newer one committed without the new members |
| Copy in the background, outside any configuration | The new node would need a second reason to keep a group, to be compared, and to get the live stream |
| **A stage of its own, in the field `planned`** | Chosen. A learner is a new member in every respect but majorities, and the coordinator's work is the same in both stages. An older process sees a group at rest, which is safe |

The price is a third configuration, and so a third claim, for each move. A node's new disk skips the stage. The old members' majority
already has to do without that node, so learning first would let no more pushes through.

A move still replaces only one member, so that a group is copied to one node at a time and each finished copy is kept. The number of members
changes in one step, as four members bear no more failures than three.

A wrong guess: counting the learners among a term's nodes seemed harmless. But a coordinator's own acknowledgement waited for a witness
whenever there was another node, and in a group of one the only witness was a learner that had yet to catch up. The scenario `loneMemberWithLearners` shows it.

## A reopening applied refused pushes

A new coordinator adopts any entry that it finds recorded. With a majority that is right. A lone survivor may hold an entry that the
lost majority replaced, and whose pusher was refused. It may as well hold the last acknowledged push.

| Option | Verdict |
|---|---|
| Discard by default | Publishing needs no fsync, so after a power cut the last acknowledged pushes are only recorded. They would be lost though a survivor has them |
| Tell each survivor to drop or publish its entries, and then reopen | Two survivors and control would have to agree through crashes. And nothing could be undone if a lost disk came back before the last step |
| List the entries to discard in the configuration | An entry that arrives after the listing would apply unseen |
| **List the entries to apply in the configuration** | Chosen. One compare-and-swap reopens a group and fixes the choice, and every later coordinator reads it there |

It is not enough for the coordinator to ignore a discarded entry. The survivor would keep it while the group grew, and a late message
that it had been committed would make that one replica publish it. So an empty entry takes its place first, while a majority is still every survivor.

The objects go to `aside/` and not into the repository. There readers could fetch a refused push by id, and the next prune would delete it.
