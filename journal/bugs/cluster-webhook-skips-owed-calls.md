# The cluster's webhook skipped calls that it was owed

State: fixed. Found by the independent test that checks a record of clients' requests.

**How it showed.** Acknowledged pushes were never told, and no `lost_through` came, in three cases:

- Control lost its data while the webhook was off.
- Control was put back to a copy from when it was off.
- One admin set a URL while another was turning it off.

**Cause.** Turning it off replaced the checkpoint's cursor with `now`. Whoever found that, or no checkpoint at turning it on, skipped to the present.
But the checkpoint is written apart from the webhooks' row, and only the row comes back when control loses data.

**Fix.** The checkpoint keeps its cursor. Each turning off has a random id, in both the row and the checkpoint. Only turning it on skips, and only if the ids
match and the row is still the same after the present has been read. Otherwise calls go on from the cursor. With no cursor, every repository is owed its history.

**Siblings,** seen in the unit test and fixed too:

- The slower of two commands that turned it on skipped what had followed the faster.
- A planned switch handed over an old checkpoint as complete.
- After control's loss, owed events that had left `history` got no `lost_through`.
- Turning it off while a switch's large backlog was being sent dropped the older events of repositories with newer ones.

A repository's own webhook has its place in the repository, and does not depend on control.

**Cost.** In doubt the receiver gets repeats, and events of the time when it was off. After control's loss the repositories are listed, so calls wait for a majority of
every group, and each repository older than `history` gets `lost_through`. The earlier release reads the new checkpoint as before.

**Test.** `TestTheClustersWebhookSkipsOnlyWhatIsCertainlyNotOwed`.
