# Inspecting and limiting a push

## Where the webhook reads the objects

A pre-receive webhook must read a push's objects before any replica has stored them, and its request may reach any gateway.

| Option | Why not |
|---|---|
| The gateway that has the pack serves the reads | It has no objects to resolve a thin pack against, and may have no address of its own behind a load balancer |
| Stage every pack on the nodes' disks, as large ones are | Three files and their syncs for each small push, and a refused secret stays on disk for ten minutes |
| A cache of packs on the nodes | It needs a lifetime and a budget, and an eviction would fail a push |
| **Nodes hold the push in memory while a stream from the gateway is open** | Chosen. Nothing expires, and the push is gone when the webhook has replied |

A node checks the pack only when a read names it, so a webhook that reads nothing pays one round trip. We did not time the options: the first three fail for the reasons given.

## What counts as new

Listing the pack would be simplest, and is wrong. One push can carry a blob that none of its references reaches, and the next can name that blob and bring nothing.
So the listing walks the commits that no visible reference reaches. It must visit parents first. In the other order, a push that changes a folder and changes it back
has the older tree marked as seen by the newest commit, which was compared with a parent that already had the secret.
