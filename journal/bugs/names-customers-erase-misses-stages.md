# A customer's erase exited 0 with the secret in a stage

State: fixed.

**Found by** a tester of the fixes for names, with `names-customers-erase-misses-stages`. One stage was the old owner's, beside a transferred fork. The other was the customer's own, under a name that a rename had taken since.

**Cause.** To a prefix's admin the first looks absent, and only stored names reach the second, which are the operator's.

**Fix.** The gateway's list of relatives says that there are stages which the caller cannot read, and `erase` then exits 1.

**Cost.** Such a customer's `erase` fails even if the stage has no secret, until the stage is dropped or expires after two days. The operator's `erase` looks in it.

**Test.** `TestACustomersErasureTellsOfTheStagesThatItCannotRead`.
