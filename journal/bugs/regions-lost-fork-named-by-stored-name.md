# A webhook was told of a lost repository under its stored name

State: fixed.

Found by an outside tester, with the script `regions-lost-fork-named-by-stored-name`.

**How it showed.** `lost_through` named `acme/app~~…`, and never `bob/app`.

**Cause.** The tombstone for a repository that never crossed had no name.

**Fix.** It keeps the last name, and its reset goes by that.

**Cost.** None.

**Test.** `TestALostRepositoryIsNamedAsItWasKnown` in `test/regions`.
