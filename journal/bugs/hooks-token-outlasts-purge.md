# A post-receive script's token read the next repository of the same name

State: fixed.

A tester of the mirrors found it.

**How it showed.** A script kept the token of its remote `quorate`. The repository was purged, and another was made under its name. For the rest of its hour, the token read that one.

**Cause.** A grant named repositories, and names come round again. The token of a pre-receive call had the same fault, for the few seconds of its life.

**Fix.** Both tokens carry their repository's stored name and storage id. The one place that finds a route hides any other repository from them, and each state that is then read is held to that route. Listings leave it out too.
The generation would not do: an undelete changes it, and two repositories can share one.

**Cost.** One more read of the repository's state for each request with such a token. A gateway of 0.8.0 ignores the claim.

**Test.** `TestAScriptsTokenEndsWithItsRepository` in `test/hooks`.
