# A restore left out the post-receive webhook once the other had been set

State: fixed.

**Found by** a tester of the operator's tools, with `operator-restore-skips-post-receive-webhook`. It exited 0, and the next backup dropped the webhook's address and secret.

**Cause.** Both webhooks share a row, whose existence stood for a choice about both.

**Fix.** The row records that nobody has chosen about the post-receive webhook. A backup keeps the saved one until somebody does.

**Cost.** A row that 0.8.0 wrote still counts as a choice.

**Test.** `TestSettingOneWebhookOfANewClusterDropsNotTheOther`.
