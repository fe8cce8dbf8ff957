# Voting and recording in one round

## The problem

On 1,100 nodes a push took 6.5 bare round trips at the median. With 20 ms added between local processes, a warm push took 4.8
inside the cluster and the first after a restart 11.6. The floor is three: the advertisement's read, the way to the coordinator, and one
round of the replicas. The fourth was the vote. A cold push also paid for a pre-vote, a claim and a settle, and most of a fleet's pushes are cold.

## Options

The first two were worked through on paper and not built. The simulator runs every scenario both with the chosen design and with two rounds, which remain for races.

| Option | Outcome |
|---|---|
| The coordinator's replica records its own entry at once, beside the others | An entry with one vote can then be the highest that a new coordinator finds. If that replica was the faulty one, recovery must tell such entries from voted ones, gather votes for them, and decide what to do when it cannot. Rules 2 and 11 both change, and so does the stored row |
| Ask all three for votes, and let each record what its own run gives | Replicas may then record different entries at one position in one epoch, which is Fast Paxos, and needs all three to commit. One slow node slows every push |
| **The others record on an equal vote, and the coordinator's replica only after one of them** | Chosen. In a group of three, the coordinator's vote and one other are a majority, so a record still means "a majority voted for this". Recovery is unchanged, and the hard case (a faulty coordinator that then crashes) leaves nothing behind |

The price is that the coordinator's run comes before the others', not beside them, and that a commit needs either both other replicas or
one of them and then a local fsync. The coordinator waits a quarter of a round for the third replica before it writes, and stops waiting
for a replica that was late. Groups of five, and joint ones, keep two rounds.

A refusal cannot be taken back within the epoch: a replica that has not answered yet may still record the entry. So when nobody agrees, the coordinator ends its epoch.
That is expensive, which is why the gateway asks for one round only just after it has seen a sound majority, and never on a second submission.

## Cold repositories

The same argument removes the settle. "Nothing is recorded here" from the coordinator's replica and one other is a majority's word, so the
first entry carries that condition. Until it is confirmed, the coordinator answers nothing, not even a rejection. Claims moved to the background after a start or a failover.

## What went wrong

A mutant survived, and the reason was a real bug. When a ballot started again after a late settle, a replica could answer it with the result of the run
that was still in progress for the first attempt, at the earlier position. A ballot that starts again now gets a run of its own.

The figures are in [docs/performance.md](../docs/performance.md).
