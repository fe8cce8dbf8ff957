# A landing dropped a change to a file with `-diff`

State: fixed.

**Found by** the independent test of a forge's work. Two people changed different blocks of a lock file in the same way. The second landing was acknowledged with "has made the same change", and so was every later try.

**Cause.** The patch id was made from lines whatever the attributes said. Git compares such a file by its ids.

**Fix.** From version 9 of the rules, `trustsPatch` lets an equal patch id skip a commit only if all its files are plain text for `diff` and `merge`. Otherwise the commit is left out if merging it changes nothing, and refused if not.
Landing the merged result was not taken: where Git would skip, that undoes a revert. The index of patches stays as it was.
`checkLeftOut` puts a stored row of a commit that was left out to the same test, so a commit that an earlier release dropped is refused when it comes again.

**Cost.** Such a landing is refused even where Git would merge or skip it, and needs `git pull --rebase`.

**Tests.** `TestAPatchThatLooksAlikeStandsOnlyForPlainText`, `TestACommitThatEarlierRulesLeftOutWronglyIsNotSaidToHaveLanded`, and the random test of [the amended copy](forge-amended-copy-swallows-landing.md), which also tells of upgrades.
