# A push that ran for long was told `no quorum`

State: fixed.

**Found by** the second independent test of storage. On a loaded machine with every node up, a fast-forward by 599,000 commits was refused after 52 s:
"a majority of this repository's replicas is not answering". Another test once saw a forced push of 249,000 branches told that the quorum was lost.

**Cause.** A build that logged each term showed that load alone changes a group's coordinator: one node's round trips of 30 ms beside another's 11 make it slow, and the group returns to it later.
Each change starts the run again. But a push that was past its deadline got more time only once, since pushes beside full disks had gone round for ever.
The second change refused it, in the words that were used for any push whose time was up.

**Fix.** A coordinator tells a gateway that resolves a push whether the replicas' run is getting further. If it was, the push's time starts again, within its limit of ten minutes.
Full disks report no such run, so they still end a push soon. A push that changes of coordinator have cost all its time is told `busy`, with that reason.

**Its siblings,** found by reading:

- A new coordinator that was running an adopted entry did not answer resolves, so the push was unknown after five seconds. It now says that it is at work.
- A push of many references has minutes to be recorded, but was given up after five seconds without news. A replica makes no promise while it records, so a failover then is such a silence. It is now sought for 30 s while a majority is well. We first allowed all of its deadline, and the independent test of the core found that a push beside nodes that wait after a restart then took 102 s to fail.
- Every unknown outcome said that the quorum was lost, even for a long queue or a follower's broken link. It now says that the replicas have not confirmed the push.

**Runs.** Beside 16 busy loops on two cores, two of three such fast-forwards met one change of coordinator, and none met two. With six pauses of a second, of one node at a time, the old build refused the push and the new one accepted it after 91 s.
The push of 249,000 branches passed on both builds, so the second sibling is only its likely cause.

**Cost.** A long push may take up to ten minutes to fail. The abandoned runs are not stopped. A coordinator of an earlier release does not report the run, and the old rule then holds.

**Tests.** `internal/consensus/router/longrun_test.go`, and `TestAResolveIsToldOfARunThatIsGettingFurther`.
