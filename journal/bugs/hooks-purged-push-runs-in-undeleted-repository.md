# A purged repository's push ran the scripts of an undeleted one that took its name

State: fixed.

The author of [the earlier fix](hooks-purged-push-runs-in-another-repository.md) named it.

**How it showed.** A post-receive call was repeated after its repository had been purged. An older repository had been undeleted and renamed to that name, and its scripts ran for the other's push.

**Cause.** The hook server told repositories apart by their range of generations. An undelete or a restore stretches that over the purged one's.

**Fix.** A call carries `stored_sum`, a hash of the stored name, and the server compares it too. Generations rise within one stored name, so the two together are exact. The name itself would tell a new owner's webhook of the former owner.

**Cost.** One more field in each call. While a gateway of 0.8.0 sends or answers, only generations are compared.

**Test.** `TestAPurgedRepositorysPushRunsNoScriptInOneThatWasUndeleted` in `test/hooks`, which replays a real call.
