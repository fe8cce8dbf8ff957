# A restore can give a webhook its old secret back

State: open. It is what is left of [the restore that undid changes of settings](bug-restore-undoes-concurrent-settings.md), and was found by reading that fix.

**How it shows.** An admin gives a repository's webhook a new secret for the same URL, between a restore's last read of the settings and its write. The restore exits 0, and the old secret is in force again.
Set the secret again after the restore.

**Cause.** The restore writes back the webhooks that it read, with their secrets. The fingerprint in `Quorate-If-Settings` has their URLs and no secrets, so the gateway sees no change. No fix has been tried in code.

**Test.** `TestARestoreUndoesNoChangeOfAWebhooksSecret`, which is expected to fail.
