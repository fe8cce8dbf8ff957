# The manual's merge queue could spin for ever

State: fixed.

An outside tester found it, with `user-merge-queue-spins-for-ever.sh`. `refs/rejected/ada/fix` cannot be made beside `refs/rejected/ada`. The script took that 409 for the author's new push, and tested the same change without end.

The script now looks whether the entry has changed. If not, it rejects the change under its commit's id, and if that fails too, it exits with the reason.

`TestTheManualsMergeQueuePublishesOnlyWhatPassed` shows it.
