# Git LFS with the cluster's token went to the forge's public repository of that name

State: fixed. Found by the independent test of backups and clients.

**How it showed.** A forge gave the display name `team/app` to a public repository, while another was stored under that name. With the cluster's token in a credential helper, a push put its commit in the stored one, and its LFS file in the public one's place. It exited 0, and a clone then got 404.

**Cause.** Git LFS too sends credentials only after a 401. [The fix for Git](clients10-forge-public-name-shadows-token.md) checked only the advertisement.

**Fix.** The check comes right after admission, before the ways of Git and Git LFS part. It leaves out only Git's POST, which has the credentials that its GET took.

**Cost.** Git LFS cannot read such a public repository without credentials. Its calls without credentials for any other that is mapped take one more read. The limit of the fix for Git holds here too.

**Test.** `TestTheForgeDecidesWhoMayDoWhat`.
