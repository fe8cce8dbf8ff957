# A transfer took a tenant past its bytes

State: fixed.

Found by an outside tester, with the script `known-transfer-passes-tenants-bytes`.

**How it showed.** A fork with 8 MiB of inherited files went to a tenant of 1 MiB.

**Cause.** A transfer asked room for its own uploads alone.

**Fix.** That of [undeletes](tenants-undeleted-forks-pass-bytes.md).

**Cost.** The same.

**Test.** `TestEveryOperationIsAskedRoomForWhatItAdds` in `test/tenants`.
