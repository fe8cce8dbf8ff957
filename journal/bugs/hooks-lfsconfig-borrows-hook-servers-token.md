# A pushed .lfsconfig borrowed the hook server's token

State: fixed.

An outside tester found it, with `hooks-lfsconfig-borrows-hook-servers-token.sh`. A script's `git checkout` published a private file of another repository.

**Cause.** The script's Git sent the server's own token to every path of the gateway.

**Fix.** A script gets a token that reads only its repository, and sends it only to that one's address. A `write` token cannot make tokens, so `GET excerpt` makes this one. It ends after an hour, or with the server's. A script can no longer push to the remote `quorate` without a token of its own, which the manual never offered.

**Test.** `TestAScriptsTokenOnlyReadsItsOwnRepository`.
