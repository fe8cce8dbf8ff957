# `verify` called a sound replica with a gap `damaged`

State: fixed.

**Found by** reading, beside [the same word for a full disk](storage-verify-calls-full-disk-damaged.md).

**Cause.** A node told the gateway only the words of what it had found.

**Fix.** It also says that the fault is a gap. If the replica equals the others, its state is then `incomplete`, and `verify` still fails. Beside a node or gateway of an earlier release it is `damaged` as before.

**Cost.** None.

**Test.** `TestVerifyTellsAGapFromDamage`, and a case in the gateway's test of `verify`.
