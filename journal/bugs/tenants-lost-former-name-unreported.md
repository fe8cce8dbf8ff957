# A reopening freed a former name, and status said that all was well

State: fixed.

**Found by** an outside tester, with `tenants-lost-former-name-unreported`. Another customer then created that name, and caught the pushes of an old clone.

**Cause.** After a reopening, `status` looked only for the present names of repositories that exist. Nor could any command write the alias of a former name again.

**Fix.** It looks for every name that needs an alias, those of deleted repositories too. A rename writes each lost alias again, also for a deleted repository that keeps its name, and gives up the former names that others have taken meanwhile.

**Cost.** The search also lists the deleted repositories. A rename reads the alias of each former name whose group has been reopened. The name is still free between the reopening and the operator's rename, as its group no longer knows of it.

**Test.** `TestStatusNamesTheLostFormerNamesAndThoseOfDeletedRepositories` in `test/renames`.
