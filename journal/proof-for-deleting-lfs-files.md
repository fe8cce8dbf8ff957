# Proof for deleting an LFS file

## The problem

[The sweep](deleting-lfs-files.md) rested on three beliefs that were false. A key that no row names never gets a row again: a restore brings one back.
A cluster's id is its own: a copy of its disks has it too. History does not matter: it does for a dropped row.

## A restore beside a deletion

A gateway can be paused between its census and its deletion, and a bucket has no conditional delete to rely on.

| Option | Outcome |
|---|---|
| A census just before each deletion | Not built. It only shortens the window |
| Move the file aside, take a census, and move it back if need be | Not built. A bucket moves by copying, the file is missing meanwhile, and it cannot cover another cluster |
| A new key for every restored file | Not built. Each run of a restore would upload everything, and each fork its own copy |
| **The deleter lists its keys in the store before its last census. Whoever confirms a file reads the lists and tallies after its row is there** | **Taken.** One of the two sees the other, with no clock |

A condemned key is replaced by one that is a hash of it, so forks that are restored with one row share a file again.
A key is condemned from its second sweep, as the first may only have met an upload on its way to a row.
The list of a killed gateway stays for good, since it may only be paused. It costs a small file, and an upload where a client could have skipped one.

## A copy of the disks

Nothing in a copy's data tells it from the original. Each gateway therefore draws a name, notes it in control, and shows it in the store. A name that control lacks is a copy's.

- A name for each start is not enough, as a snapshot of a running cluster knows the present ones. So a gateway draws again when its name is removed or a stranger's appears, and a deleter first waits 7 s for that.
  Drawing at a fixed rate would have cost a write to control every few seconds, for good.

A stopped original cannot answer. The copy must then find out by itself, from something that is not on its disks.

| Option | Outcome |
|---|---|
| The inode number of a file in the state folder | The first rule. It shows a copy of files, but not one of blocks. A copy with new gateways passed it too |
| The host's name, or `/etc/machine-id` | Not built. They are on the disks, and containers change them |
| The board's UUID | Not built. Only root may read it, and the machine that the tests ran on has none |
| The kernel's boot, and the operator confirms each change | Not built. Every routine reboot would stop the sweeps |
| **The boot, the device and the inode, and any gateway that has kept its own confirms one that has not** | **Taken.** No gateway of a copy has kept its own. The operator is asked only if all have changed at once |

That is the rule that nodes have for a restart: it needs a witness, or the operator's word.

**What cannot be told:** a snapshot that includes a machine's memory, while every gateway of the original is stopped, paused or cut off from the store. That is also what a live migration looks like. The manual says to give such a drill another store.

## History

A node now also walks the values that references have had since the last prune. Its first version failed as damage on a gap in history, which would have been a wrong accusation. It now only refuses, and the sweep keeps the files.

## An unfinished restore

It stopped `erase` for the whole family, and a stranger's fork could be one. It now stops only the sweep.
