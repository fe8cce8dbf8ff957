# Positions fall if a clock is behind a restore that nothing remembers

State: open.

[Cursors that name an entry](../cursors-name-an-entry.md) protect the readers that use them. A bare position can still fall, which `docs/guarantees.md` lists as a limit.

**Found by** reading [the design of positions](../stored-positions.md). It is shown on the protocol's own functions, and not on real processes.

**How it shows.** A restore takes a repository's positions to the time in microseconds. Then another cluster restores an earlier backup, or the group is reopened from survivors that all missed that restore.
If the clock of that second reset is behind the time of the first, its positions are lower. A reader that ignores positions which it has passed then ignores real events.

**Why no number can fix it.** The second reset must go ahead without the machines that saw the first, as that is its purpose. So it chooses a position P from its backup or its survivors, and its clocks.
Now let the lost machines have made a restore from the same state, when their clocks showed the same time, and then taken one push. Having the same inputs, they can have chosen P too, and shown P + 1.
Nothing that the second reset can read differs between the two histories, so it still chooses P. Only a clock that is right, or the word of somebody who saw P + 1, tells them apart.
Giving reopenings a range above all restores does not help, as a restore must then pass a reopening that it knows nothing of.

**Considered, and not built.** Control could record each restore before it commits. That would cover a reopening while control survives, and neither another cluster nor a lost control. Every restore would then need control.

**What limits it.** Any record of the higher position outranks the clock: a survivor's state, the map's earlier reopenings, the backup, or a region that returns.

**What protects readers.** They no longer need to compare positions. Each event has an id, and the feed goes on from that very entry or answers 410. The senders of webhooks had the same fault themselves, and no longer take such a reset for a repeat.

**Tests.** `TestPositionsRiseThoughAClockIsBehindARestoreThatNothingRemembers` shows the fall, and is expected to fail.
`TestACursorOfALostHistoryIsGoneWhateverTheClocks` has the same scenario for cursors. It also has a clock that makes the two histories use the very same position. `TestAWebhookHearsOfAReopeningThatTakesPositionsDown` covers the sender.
