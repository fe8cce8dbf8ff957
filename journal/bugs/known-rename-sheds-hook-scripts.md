# A rename shed a repository's own scripts

State: fixed.

An outside tester found it, with `known-rename-sheds-hook-scripts.sh`. An admin of a prefix renamed a repository, pushed what its script refuses, and renamed it back.

**Cause.** The server looked only under the present name.

**Fix.** It asks the cluster for every name that leads to the repository, and looks under each. A repository keeps 16 former names, so while the cluster has a pre-receive webhook only the operator may make a rename that frees one. Post-receive scripts do not follow a rename into another folder, as they could send the new owner's pushes to the old one. It costs one read for each call, even in a repository with no scripts.

**Test.** `TestNoRenameShedsACheck`.
