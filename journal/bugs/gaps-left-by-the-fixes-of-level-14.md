# Gaps that the fixes of level 14 left

State: fixed.

The authors and testers of those fixes named these. Each has since been reproduced, and has its own account. The last two are open there.

- [A region's copy could look purged](regions-recopy-dies-between-purge-and-create.md).
- [A purged repository's post-receive run could fire in another](hooks-purged-push-runs-in-undeleted-repository.md).
- [A fork or an undelete could pass its tenant's limit of bytes](tenants-fork-beside-delete-passes-bytes.md).
- [`backup` exits 0 for a wrong cluster that is not empty](backup-of-wrong-cluster-exits-0.md).
- [`backup` exits 0 for a pointer whose file was never uploaded](backup-passes-pointer-never-uploaded.md).
