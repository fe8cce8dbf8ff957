# Which disk is believed

This stands as the way to notice an old disk. Safety with one old disk now rests on [recovery after a restart](recovery-after-a-restart.md).

## The problem

The protocol is safe if a disk keeps what it has synced. An operator can break that without any crash: by putting back an old copy,
by mounting another node's volume, or by starting a node before its volume is mounted. The first release compared a starting disk's
watermark with what control and the peers remembered. Tests on real processes found three ways past that.

| Case | What happened | Cause |
|---|---|---|
| An old copy, with every process restarted and control down | Two pushes from one value both won. Under load 283 pushes were lost | Peers kept watermarks in memory, and one that remembered nothing raised no objection. The node's first report then overwrote control's proof |
| A folder from an earlier cluster | It overwrote both sound replicas | A folder did not say whose it was |
| Six nodes started before their volumes were mounted | Every group closed, and `reopen` deleted 14 of 20 repositories | A new disk id ended the old one for good |

These are counts from the reports of those tests. No option below was timed: none puts work on a push's path that it waits for.

## Who vouches when control is down

| Option | Why not, or why |
|---|---|
| Always wait for control | Simple and safe, but a power cut that also takes control's disks would stop every repository, and control's outage alone must stop nothing |
| A majority of each group's peers | Not enough. A push is acknowledged by two disks, so a single peer may be the only witness of a disk's last write |
| Save the watermarks heard with the next write to the log | They would go back in time with the data folder, and stall or fill up with it |
| Sync each watermark before answering | A second fsync in every push |
| **Every peer, from a file in the state folder** | Chosen. The file is saved [within about a second](idle.md#the-watermarks), and nothing waits for it. A peer that is silent or remembers nothing vouches for nothing |

Unanimity still leaves control's record unheard, and control may be the only one to know of a write. By the time that it is back the
disk has written more, so its watermark no longer looks old. The node therefore keeps the watermark that it started with in the file
`UNCONFIRMED`, and compares that one with control's record before it reports.

## An empty folder

| Option | Why not, or why |
|---|---|
| A new disk id that would close a group waits for an operator | Six nodes that start at once each see five sound peers, so control would have to order them. The first two would still give up their disks |
| Require a mount point | `data` need not be one |
| **A new id ends nothing** | Chosen. Control keeps up to eight former disks of a node with their last watermarks, and one that returns intact is a member again. Only `reopen` gives a disk up |

A former disk must not return after a reopening that it has not heeded: it could hold a history that was given up, in a group that
has since taken its node in on the word of another disk. The scenario `returnAfterReopening` shows that case.

A volume can also be mounted over the folder of a running node. The store opens files by path, so the node looks, each second and
whenever Linux reports a mount, whether the path still names the folder that it opened. If not, it exits without closing anything.
It first looked ten times a second, which took 5% of a node's processor time in a large fleet.

## What is set aside

Purges used to reach every set-aside copy of a name, and took an undelete or a new repository of that name for a purge. After a
reopening such a copy may be the only one of the lost pushes. A copy does not record its lineage reliably, since a damaged disk cannot be read and its
saved map may be older than it. So in a group that has ever been reopened nothing automatic deletes a set-aside copy. The price is that a secret
stays there until an operator deletes it; `repo erase` names the folder.

A set-aside disk takes as much room as its refill needs. It is deleted on evidence and not on age alone: no group is closed, and a
quorum has answered for each repository that it names.

## What the simulator found

It restarts witnesses, loses their files, holds control back, unmounts and exchanges disks, and reopens groups. Each rule has a mutant.
It found one fault that the tests on real processes had missed: once group 0 had been reopened, a node ignored damage that it found itself.
