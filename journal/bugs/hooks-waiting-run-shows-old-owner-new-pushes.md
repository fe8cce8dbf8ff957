# A post-receive run that waited through a transfer sent the new owner's pushes to the old owner

State: fixed.

A tester of the mirrors found it. The script ran `git push --mirror`, and its run waited behind a slow one while the repository was transferred and pushed to.

**Cause.** The scripts were chosen by the name that the push had, but a run gets the present references, and a token for the present name.

**Fix.** The old owner's scripts get such a run, without a token, only if the repository's feed has no change of a reference since the rename. Otherwise they miss it, and the log says so. Showing them only the push's own references would have had a mirroring script delete all the others.

**Not covered.** A job that such a run leaves in the background sees later references. Scripts for every repository are the operator's, and still run with the old name.

**Test.** `TestARunThatWaitsThroughATransferShowsTheOldOwnerNothingNew`.
