# The packs of refused pushes fill the disks

State: open.

An outside tester found it, with `limits-refused-packs-fill-disks.sh`.

**How it shows.** A bot pushes a fresh 20 MB again and again, and each push is refused. Within seconds three disks of
400 MB are at their reserve. Another tenant's push is then told `the disk is full`, for minutes. The packs count against
no tenant's limit.

**Likely cause.** `store/staged` keeps a checked pack for ten minutes after its last use, whatever became of its push. A
tight disk shortens that to one minute. Nothing bounds those bytes, and the store does not give them up before it
refuses a write.

**Fix.** No fix has been tried.

**Test.** `TestThePacksOfRefusedPushesGiveWayToAnotherPush` (`internal/store`) has a push refused for room that only
such packs take. It is expected to fail.
