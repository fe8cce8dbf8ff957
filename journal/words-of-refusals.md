# A refusal says only what is known

This decision stands: a message names a cause only if the process saw that cause. Otherwise it says what was tried, and what came back.

## The problem

Operators were sent after nodes that were well. Each message had taken the end of a wait for proof of an outage.

| What happened | It said | It says |
|---|---|---|
| Git ran out of time while it searched for a reader's objects. The limit lost its type between node and gateway, so six attempts followed | `no quorum`, after 410 s | That the contents take Git more time than a node allows, after two attempts |
| A read failed on replicas that had taken it up | `no quorum` | That they are answering, and each one's error |
| Too few replicas could store a pack, as with full disks | That too few are answering | That too few can do the work, and each one's error |
| A majority had heartbeats, and did not answer a call | That it is not answering | That it is up, but did not answer in time |
| A revocation was slow with all nodes up | "start some of" all of them | That enough are up, and which did not confirm it |
| An operator's etcd was full | That control has no majority | That it has filled its quota, and how to free it |
| Control was slow, or was rebuilding itself | That it has no majority, or is not answering | The former only if half of its members are down |
| Control could not store a signing key | `no quorum` | That the key could not be made |

## What was not changed

A majority that is up and silent still gives `no quorum`, and not `busy`. Stalled disks look like that, and a reader who has agreed to stale reads needs them then.
The prefixes are also what programs retry on.

## Counts

Control has no row for a repository, so nobody can count those of a group whose every copy is gone. Control could keep each group's last count,
but that would be a second record to repair after its own loss, and would still be only a guess. So status says how many groups it could not count.
