# During an upgrade, an empty mount point became the cluster's LFS store

State: fixed.

**Found by** a tester of the LFS fixes. An upgraded gateway had no share mounted, in a cluster with no files yet. A gateway of 0.8.0 then took the first upload. The upgraded one confirmed the second beneath its mount point, and from then on the real store was refused.

**Cause.** It had marked the empty folder while that was harmless. Its first upload recorded that mark, as 0.8.0 reports none to disagree with.

**Fix.** A store that nobody has used is recorded only if a new search finds no files in the cluster.

**Cost.** A cluster's first upload waits for one look at every repository, and needs all groups. If it is refused for another reason, its retries believe that search for a minute.

**Test.** `TestAMountPointThatWasMarkedBeforeTheEarlierReleaseTookTheFirstUploadIsNotAdopted`.
