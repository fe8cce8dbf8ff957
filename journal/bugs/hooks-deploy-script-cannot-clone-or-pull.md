# A script could not clone or pull from its repository

State: fixed.

An outside tester found it, with `hooks-deploy-script-cannot-clone-or-pull.sh`. Git reported "possible repository corruption" once another branch had commits.

**Cause.** The script ran in a shallow and partial clone that was made for the push. Git's upload-pack fetches nothing that such a clone lacks.

**Fix.** Scripts run in [whole mirrors](../hook-mirrors.md), which also has the cost.

**Test.** `TestScriptsDeployCloneAndMirrorInTheBackground`.
