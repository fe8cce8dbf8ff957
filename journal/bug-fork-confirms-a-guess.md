# A fork's writer can confirm a guess at a hidden file

State: open.

[The decision on forks](forks.md) left this, and a reading of it listed it as a bug. An object is stored once in a family. A writer pushes a guess without compression,
and a fetch returns it compressed only if a relative had it. The quota tells the same.

That decision measured or reasoned through six ways to close it. One would work: to keep what is hidden in packs that forks do not link to. It needs a new mark on stored packs, and a repack of a parent
before its first fork and whenever it hides more. It would still leave a repository's own `hidden_from_fetch` open to its writers. It was not built, and no other fix was tried. So a fix is possible, and is still to do.

`TestAForksWriterCannotConfirmAGuessAtAHiddenFile` shows the guess, and is expected to fail.
