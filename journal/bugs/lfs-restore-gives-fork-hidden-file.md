# A restore gave a fork the LFS file that its parent hides

State: fixed.

**Found by** a tester of the LFS fixes. A fork had had an upload since its backup. After `restore --force`, its owner could download a file that only a hidden branch of the parent names.

**Cause.** When the present table is not the saved one, the tool reads the saved rows itself. It took the withheld ones too, and the family's folder in the backup had their files.

**Fix.** The tool and the gateway go by one rule, `protocol.HasLFSFile`.

**Cost.** A dry run no longer skips a fork with withheld rows because another fork has the same table.

**Test.** `TestARestoreGivesAForkNoFileThatItsParentHides`.
