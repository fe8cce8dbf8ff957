# A post-receive script's token reads the next repository of the same name

State: open.

A tester of the mirrors found it.

**How it shows.** A script keeps the token of its remote `quorate`. The repository is deleted and purged, and another is made under its name. For the rest of its hour, the token reads that one.

**Cause.** A grant names repositories, and no generation. A fix needs a claim that every read checks.

**Until then.** Only the operator's scripts get such a token. Revoking the hook server's token ends all of them.

**Test.** `TestAScriptsTokenEndsWithItsRepository` in `test/hooks`, which is expected to fail.
