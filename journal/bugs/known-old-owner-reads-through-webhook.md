# The old owner read a transferred repository through its webhook

State: fixed.

An outside tester found it, with `known-old-owner-reads-through-webhook.sh`. A transfer kept every setting, and each call of a pre-receive webhook carries a token that reads the repository.
The same cause had three siblings: the post-receive webhook, `lfs_url`, and a restore of a backup from before the transfer, which adds the webhooks that a repository lacks.

A transfer now removes those settings in the entry that renames, and names them in its answer. A replacement takes none of them from a state that was saved under another owner.

Nothing records who owns a name, so any rename into another folder or tenant counts as a transfer. Other rules lost:

| Rule | Why not |
|---|---|
| Only between tenants that an operator has set | Most customers are only a glob in a token |
| Remove the settings in a write before the rename | If the rename then fails, the repository is left without its check |
| Refuse every transfer that has a webhook | The operator would remove it by hand, with the same gap |

**Cost.** A rename into another folder by the same owner needs `same_owner` to keep its webhooks, and is refused without that or admin scope. Until the cluster is at level 14, a transfer with such settings is refused.
Two owners whose names differ only within one folder, and who are not tenants, are still taken for one.

`TestATransferRemovesWhatLeadsToTheOldOwnersServers`, `TestOnlyWhoeverOwnsBothNamesKeepsAWebhookThroughATransfer` and `TestARestoreBringsBackNoWebhookOfTheOldOwner` show it.
