# A push that waited in a paused gateway brought back an erased secret

State: fixed.

**Found by** an outside tester, with `late-push-brings-back-erased-secret`.

**How it showed.** A push with a secret waited in a paused gateway's socket. It was sent again and forced away, and `erase` exited 0. The gateway resumed and applied it, and a clone had the secret.

**Cause.** That of [the late purge](late-paused-gateway-purges-successor.md). But Git can name no version, so [some such pushes cannot be told from new ones](../late-writes.md#what-no-server-can-fix).

**Fix.** Besides that bug's fix, `erase` has the repository remember the objects. The replicas refuse any push whose pack has one.

**Cost.** An object that was erased by mistake comes back only by an import or a restore. A repository's state grows by up to 1,024 ids.

**Tests.** `TestNoPushBringsBackWhatWasErased` and `TestScenariosOfLateWrites`.
