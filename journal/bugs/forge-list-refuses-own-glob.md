# A token could not list its own repositories

State: fixed.

**Found by** the independent test of a forge's work. With no prefix, a token for `team/app` got 403, and one for `*/app` got 400.

**Cause.** The listing made a prefix by dropping a final `*`, and then checked it as if the caller had sent it.

**Fix.** It lists from the text before the first `*`, and keeps what the token may read. A page then ends on one of the caller's own names, as `next` would otherwise show another's.

**Cost.** A glob that starts with `*` reads the whole list.

**Test.** `TestATokenListsWhatItsGlobMatchesAndLearnsNoOtherName`.
