# Hiding some tags kept the others from a clone of one branch

State: fixed.

**Found by** an independent comparison with stock Git. If `hidden_from_fetch` covered part of `refs/tags/`, a clone with `--single-branch` or `--depth` got no annotated tag.

**Cause.** A node ignored `include-tag` there, in the belief that tags are indexed without their names. We assumed that Git then asks for the tags by id. A fetch does, and a clone does not.

**Fix.** The index does have the names, so all three ways of making a pack now read it without the hidden prefixes.
The request says so in a field of its own. With `include_tag` left on, an older node that was asked for the pack during a roll would have sent the hidden tags.

**Cost.** A comparison of prefixes for each tag, where some are hidden.

**Test.** `TestACloneOfOneBranchGetsItsTagsThoughOthersAreHidden`.
