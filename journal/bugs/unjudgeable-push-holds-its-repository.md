# A write on which every replica abstains holds up its repository

State: open.

The simulator found it once its load had late messages. Of two million seeds, 16 fail in this way or one that looks like it. Three of those traces were read. In each, every replica abstains from one write, which keeps its turn until its four seconds are over. A push behind it gets `busy` or `no quorum`, though no fault is left. Nothing is lost.

In two, the replicas keep asking each other for entries of a stage that none has, so the write is probably a replacement that has outlived its stage. In seed 1000353252 they have trimmed their history, and [rule 26](../late-writes.md) has a replica abstain if it lacks the entries since a push's position. If that is the cause there, the rule brought it.

A fix would end the vote as soon as a majority has abstained for a reason that cannot pass. None has been tried. `TestRunsThatStillFail` shows it, and is expected to fail.
