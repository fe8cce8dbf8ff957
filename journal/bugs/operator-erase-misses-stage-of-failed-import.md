# An erase missed the stage of a failed import

State: fixed.

**Found by** a tester of the operator's tools, with `operator-erase-misses-stage-of-failed-import`. It exited 0 with the secret on every node, if a rename had taken the import's name, or the import was to a relative that did not exist.

**Cause.** Stages were found only through their repositories.

**Fix.** The erase destroys the stage that is stored under the name that was typed. The gateway lists a family's stages that have no repository, and the erase looks in those.

**Cost.** One more listing. A node of 0.8.0 lists no stages, so the second case needs the nodes upgraded. The first needs admin scope over `*`.

**Test.** `TestANameLeadsToTheRepositoryThatHasIt/orphan`.
