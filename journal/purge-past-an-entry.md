# A purge behind an entry that cannot be run

This decision stands.

## The problem

A purge is an entry, so everything before it has to commit and be published on a majority first. That never happened if the last push's pack was lost
on the replicas that were needed, or if their disks had no room for it. The repository could then be neither read nor purged.
A review found it, and the scenarios `purgeBehindALostPack` and `purgeBehindALostEntry` show it. No option was timed, as none is on a push's path.

## Options

| Option | Why not, or why |
|---|---|
| Let the purge take the entry's position | The entry may have been committed, and published on a replica that is down. One position would have two entries |
| Record the purge one position further, on top of the entry | Reads, settling, recovery and the stored row all rely on the recorded entry being the next one |
| Record an entry again without running it, if the replica had recorded it before | Safe, but of no use to a replica that never had it |
| Always take such an entry without its objects | An entry that one replica has recorded with a lost pack would break a repository that another majority can save |
| **Do so only while a gateway says that a purge waits** | Chosen. The replica first marks itself as diverged, so it serves nothing, and the rules for a purge among diverged replicas do the rest |

## The price

If the purge then fails, the entry is committed with its objects on fewer than a majority, until a peer has repaired the replica.
That takes an admin's order to destroy the repository, and for an entry that is not yet committed, six seconds of failed runs.
