# A rename hid the states of earlier generations

State: fixed.

**Found by** an outside tester, with `operator-rename-hides-earlier-states`. `repo restore --time` said that the backup had none.

**Cause.** A state of another generation and name was left out without a word, as it may be another owner's.

**Fix.** It counts if the repository still has the branches that its generation ended with. Otherwise the failure names it. See [Names in the tools](../names-in-the-tools.md).

**Cost.** One request for each such generation.

**Test.** `TestANameLeadsToTheRepositoryThatHasIt/undeleted`.
