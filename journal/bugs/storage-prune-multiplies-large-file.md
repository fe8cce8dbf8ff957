# A prune stored every version of a large file whole

State: fixed.

**Found by** the independent test of storage. A repository went from 12 MB to 49 MB, past its quota.

**Cause.** Git runs with a `core.bigFileThreshold` of 64 MiB, to bound its memory. Told to find deltas anew, it dropped those of larger files and made none. The node's own repack made none over 16 MiB when it left a base out.

**Fix.** A repository with such a delta is repacked by the node, which keeps deltas. Where a base is left out, it now makes new ones up to 512 MiB, from mapped files and with a bounded table.

**Cost.** Git lists the objects' sizes before each repack. Such a repository gets no new search for deltas.

**Tests.** `TestAPruneKeepsTheDeltasOfAFileThatIsTooLargeForGitsSearch` and `TestVersionsOfALargeFileStayDeltasWhenTheirBaseIsLeftOut`.
