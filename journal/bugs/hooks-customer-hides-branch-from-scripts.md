# An admin of a prefix hid a branch, and rewound it past the operator's script

State: fixed.

A tester of the mirrors found it, with a hook server that had a `write` token. `git rev-list NEW..OLD` failed, so the script saw no lost commit.

**Cause.** Such a token cannot fetch what only a hidden reference reaches, and nothing required that scripts have a write's old values.

**Fix.** A write whose old value the server cannot read is refused with 503, and is told that the server's token needs admin scope.

**Cost.** One more run of `git cat-file` for a checked push. A forge that deletes or rewinds hidden references must give the server that token, if the repository has a `pre-receive` or `update` script.

**Test.** `TestAWriteIsRefusedIfTheServerMayNotReadItsOldValue`.
