# A refill failed pushes at a load that two nodes had served

State: fixed.

An outside tester found it, with `refill-refuses-what-two-nodes-serve.sh`.

**How it showed.** Three nodes with a core each held 20,000 repositories. With one down, the others served 1,800 pushes a
second and failed none. When it returned empty, 3,440 to 10,063 of 81,000 pushes were told `busy`.

**Cause.** Two loops made pushes dearer when there was least to spare. Every group of the new disk became joint at once,
which turned off one round and lean probes. The survivors got busier, the moves slowed to their floor, and the groups
stayed joint. And any queue on a coordinator's node made its own replica seem late, which also turned off one round, and
so kept the queue long.

**Fix.** A moving group keeps one round and lean probes, and a new disk is sent nothing before its group's turn. A queue
that the other members share no longer turns one round off. Copies stand while a member has a queue.
[The design](../the-short-path-in-a-move.md) has the figures. No push failed in three runs, and the refill took 23 to 27 s.
Its p99 was 260 to 290 ms, which is still 1.8 to 5 times that with the node down.

**Cost.** If control stops during a refill, the groups that it has not begun wait for it. Under an overload that lasts, a
coordinator begins only 16 groups a second.

**Test.** `TestAQuietPushCostsNoMoreWhileAMemberIsRefilledOrMoved`, `TestAQueueTurnsOneRoundOffOnlyIfTheOthersAreQuicker`
and `TestCopiesWaitWhileAMemberHasAQueueButNotForEver` in `internal/consensus/coordinator`, and the simulator's
`TestScenariosOfTheShortPath` with its mutants. Only the script shows the failed pushes.
