# After every gateway had rebooted, nothing told the operator how to get LFS files deleted again

State: fixed.

A tester of [the fix for copies of whole disks](lfs-copy-of-disks-erases-real-files.md) found it, before that was released.

**How it showed.** Both gateways were restarted under another boot id. `erase` kept a leaked file and exited 1, as it should. But it said only that a copy of the cluster might need the file, and named a folder. The runbook's step was to run `erase`. A tenant's admin was told to delete a file that it cannot reach. That sweeps had stopped showed only in the gateways' logs and in a counter that no alert read.

**Cause.** The reason and the step were in an error that only the log got.

**Fix.** `erase` gives the operator the reason and the step, and sends a tenant's admin to the operator. The alert `QuorateLFSNotSwept` fires once a sweep has been due and failing for four hours. The runbooks for a power cut and for a secret have the step.

**Cost.** `quorate status` still does not show it. Any problem there makes the cluster unhealthy, so `status --wait` would fail after each reboot of a cluster with one gateway, which serves all its clients.

**Test.** `TestAfterEveryGatewayHasRebootedAnEraseSaysWhatToDo` in `test/lfs`, and a case in `deploy/prometheus/alerts_test.yml`.
