# A restore or an import could undo an admin's change of settings

State: fixed. A lead of the independent test of the operator's tools, reproduced with a proxy that makes the change.

**How it showed.** A prefix that an admin hid between a restore's last read of the settings and its write was uncovered again. Imports, and the hiding of slices, wrote the hidden lists in the same way.

**Cause.** Each read the settings, merged its own, and wrote whole lists with no condition.

**Fix.** All three go through `editSettings`, which sends a fingerprint of what it read in the header `Quorate-If-Settings`. The gateway compares that with the state on which it bases its own conditional write, and answers 412. The command then starts again.

**Test.** `TestARestoreToAPointTakesTheRightState/settings-meanwhile`. No test races an import.

**Left.** Nothing in an upgrade: the gateways of `5331d214` and `b598997d` both answer a stale fingerprint with 412. The fingerprint has no secrets, which [took a fix of its own](restore-undoes-webhook-secret.md).

**Cost.** The API has one more header. A command reads and writes the settings again if they change meanwhile. Nothing was measured.
