# With read-only settings, volumes that are all late still found a new cluster

State: open. It is what is left of [the new cluster beneath the mount points](bug-all-volumes-late-new-cluster.md).

**How it shows.** As there, if the nodes cannot write beside their settings. The supplied systemd units and Kubernetes start no process before its volume, so it takes another supervisor, or a volume that is not in `/etc/fstab`.

**Why the processes cannot fix it.** All that they have ever written is then hidden, so they see exactly what they saw at their first start, when they had to found the cluster.
Only a step of the operator's at that first start could tell the two apart. That would break every script which installs a cluster by the manual, and was not built.

**Test.** `TestVolumesThatAreAllLateFoundNoNewClusterWithReadOnlySettings`, expected to fail.
