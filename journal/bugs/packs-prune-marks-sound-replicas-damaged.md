# A prune beside a large push had sound replicas set aside

State: fixed.

**Found by** the independent test of packs, with no fault.

**Cause.** A check goes on reading its staged pack after its turn. A purge deleted the files, and a missing file counted as the repository's damage.

**Fix.** A staged pack's reader says that the pack is not here, and the replica then asks its peers for it. A purge also [waits for a push in flight](storage-prune-fails-large-push.md).

**Cost.** None.

**Tests.** `TestAStagedPackThatGoesUnderItsCheckIsNoDamage`.
