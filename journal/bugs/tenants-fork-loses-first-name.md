# The create scope could free a name by renames, and put an unprotected fork there

State: fixed.

**Found by** an outside tester, with `tenants-fork-loses-first-name`. Seventeen renames freed the first name of a protected fork. A new fork under that name had the same branches and no rule, and every clone followed it.

**Cause.** A repository kept its stored name and the last 16 others. A fork's stored name may be drawn, so its first name was only one of the 16. So was the name of any repository that had been renamed or transferred into it.

**Fix.** A rename that would free a name takes admin scope, which could lift the rules anyway. A fork whose stored name was drawn also keeps its first name for good.

**Cost.** The create scope can give a repository only 17 new names. It can still go back to any that the repository has. A gateway of 0.8.0 refuses to restore a fork that has all 18 names, so finish the upgrade first.

**Test.** `TestOnlyAnAdminFreesANameAndNeverAForksFirst` in `test/renames`.
