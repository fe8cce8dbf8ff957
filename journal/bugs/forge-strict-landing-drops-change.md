# A strict landing dropped a change that differed only in white space

State: fixed.

**Found by** the independent test of a forge's work. Under `landing_strict`, and with `-merge`, two people added one line of YAML with different indentation. The second landing was acknowledged without its change.

**Cause.** Patch ids, which have no white space, were compared before the merge that heeds those settings.

**Fix, cost and tests** are those of [files with `-diff`](forge-landing-drops-change-to-no-diff-file.md). Under `landing_strict` no patch id is trusted.
