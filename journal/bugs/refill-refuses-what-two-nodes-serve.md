# A refill fails pushes at a load that two nodes had served

State: open.

An outside tester found it, with `refill-refuses-what-two-nodes-serve.sh`.

**How it shows.** Three nodes with a core each hold 20,000 repositories. With one down, the others serve 1,800 pushes a
second and fail none. When it returns empty, 3,440 to 10,063 of 81,000 pushes are told `busy`.

**Likely cause.** The planner makes every group of the new disk joint at once. In a joint group `mayTakeOneRound` and
`probe.startLean` turn their short cuts off, so pushes in one round fell from 99% to 7%. The survivors get busier,
`backgroundGap` slows the moves to their floor, and that keeps the groups joint. A survivor's next garbage collection
then makes a queue.

**Fix.** No fix has been tried in the project. The tester's patch, which refilled in waves and paused for a backlog,
failed 0, 0 and 1,254 pushes in three runs.

**Test.** `TestAQuietPushCostsNoMoreWhileAMemberIsRefilled` (`internal/consensus/coordinator`) shows the second round,
and is expected to fail. Only the script shows the failed pushes. The simulator's scenario "a group that is moving takes
two rounds" requires today's rule, so a fix must either make one round safe in a joint group, or keep few groups joint.
