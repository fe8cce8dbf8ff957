# Names in the tools

**The problem.** Testers had an import, a restore or an erase act on the wrong repository in nine ways. Each place turned a name into a repository by itself: by the catalog, by a folder's name, or through the gateway, which followed old names for tools.

**The rule.** A name is resolved once, as a command begins, and no write goes through a former one.

- The gateway enforces the second half in `Route.RefuseFormer`, and by redirecting tools like anyone else. A check in the tool alone would leave out earlier releases, and a rename in the middle of a run.
- `Transfer.resolve` asks the cluster, and `selection.go` the backup. The cluster comes first, so that a backup from before a transfer is found by the name that works today.

**The catalog is only a hint.** It is written after the manifests, so a killed run leaves it behind.

| Option | Why not, or why |
|---|---|
| Write the catalog before each manifest that changes a name | It mends no backup that exists, and adds an order that every writer must keep |
| Read every manifest, always | To restore one repository would cost as much as the fleet |
| Try the hints, and read every manifest unless they lead to a repository that still exists | Chosen. A restore of a deleted repository by name, a restore of a prefix and an erase read them all, 16 at a time. That was not measured on a large bucket |

**One repository across generations.** An undelete and a restore both change the generation, and a purge frees the stored name for a stranger. Nothing stored tells these apart, and a new field would not help the backups that exist.
Former names are no proof: a stranger's repository has the same stored name. So the contents decide. An earlier generation counts if the repository still has all the branches that it ended with, and a standby's copy counts if its references are exactly a saved state's. Without that proof the command fails and says which name is in doubt.

**A prefix goes by the present name.** 0.8.0 also saved whatever was stored under the prefix, which gave the first owner's backup every later push, and every fork by others. Marking a repository that has left as deleted was rejected: runs for two prefixes may share a backup, and `--keep-deleted` would then remove a live repository's states.
