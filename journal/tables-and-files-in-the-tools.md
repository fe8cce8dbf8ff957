# Tables and files in the tools

**The problem.** In 0.8.0 the tool copied a repository's tables into the stage, so that a replacement would leave them. Testers found seven paths on which that was skipped, was stale, or broke the restore.

**The rule.** The gateway keeps each table that the repository has, and takes from the stage only those that it lacks. No tool writes a table outside a stage.

| Option | Why not, or why |
|---|---|
| Have the replicas leave tables alone | It changes what they vote on, so it would wait for level 14 |
| Have the gateway put the present tables in the entry's goal | Chosen. The entry applies only to the references that the gateway listed, so no row can come between, and the replicas are unchanged |

A gateway of 0.8.0 would take the new tool's stage at its word, and delete the tables. So the tool sends `keeps_tables`, which that gateway refuses as an unknown field. It does so only where there may be tables, so other restores work during an upgrade.

**Whether there are files is never guessed.** Attributes, an empty folder and a field of the manifest each said no when there were some. An import now lists the pointers in every run, and a backup and a restore look for the table among the references.
That costs each import a walk of the history. It also fails a source with a pointer whose file never existed, until `lfs_url` says that the files are elsewhere.

A backup does not fail for a pointer that was never uploaded. The cluster has nothing to save, and any writer could otherwise fail every night's run.

**An interrupted restore.** Files cannot come before a new repository exists, as their rows are in it. Keeping it blocked until they have arrived would let one lost file close it for good. So it opens first, and a later run brings the files even when it refuses to overwrite the references.
