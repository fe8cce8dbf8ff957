# A replace reference hid a commit from a check

State: fixed.

An outside tester found it, with `hooks-replace-ref-blinds-scripts.sh`. A writer pushed a clean commit to `refs/replace/BAD`, and then BAD to main.

**Cause.** The scripts' Git applied replace references, as stock Git does.

**Fix.** They are off, by the setting and by the variable, unless the repository's `config` in the folder sets `core.useReplaceRefs`. A script that relied on a graft needs that setting.

**Test.** `TestReplaceReferencesApplyOnlyIfTheOperatorAsks`.
