# An earlier release's backup deleted the bundles that a fork needed

State: fixed.

**Found by** the independent test of the operator's tools. `c4598b86` refused the fork's manifest, but expired its parent's bundles.

**Cause.** Only manifests with a base had the layout that this release refuses.

**Fix.** Every JSON file has layout 3. That release reads the catalog before it changes any repository, and each run writes the catalog first.
As it advises removing a catalog that it cannot read, a run also rewrites the older manifests of live repositories with forks.

**Cost.** `c4598b86` can neither add to a backup that this release has written, nor restore all of it. `5331d214` can.

**Test.** `TestNothingThatIsNeededIsRemoved/earlier-release` holds the layout. The real `c4598b86` was run by hand, and changed nothing that the fork needs.
