# The forks of a purged fork each keep a copy of its history

State: open.

An outside tester found it, with `core-purged-middle-fork-multiplies-history.sh`.

**How it shows.** A fork of a small repository grows by 10 MB, and is forked 20 times. Once it is purged, every node
keeps 200 MB in place of 10, for good.

**Likely cause.** `Forks.findDonor` takes the first donor that suits, and the family's head comes before any sibling.
`usefulTo` accepts the head, as it has the first commit. So each fork links to the head and packs the rest as a
remainder, which `WantsRelink` does not count. A sibling that has links is never a donor. [An old
fork](record-old-fork-multiplies-purged-parent.md) has the same effect.

**Fix.** No fix has been tried.

**Test.** `TestTheForksOfAPurgedParentKeepOneCopy` (`internal/store`), in its case "if it was a fork itself", counts
three copies for three forks. It is expected to fail.
