# The refusal of a push's copy hides that the push applied

State: open.

This is what is left of [a push that was told stale info](bug-applied-push-told-stale.md). The answer's start is lost, Git sends the push again, and the copy is refused for another reason than a lost race, such as `no quorum`.

Git marks no copy, and without a quorum the gateway cannot read the history. It could only call every such refusal over HTTP an unknown outcome, and no pusher could then rely on `no quorum`.

`TestTheCopyOfAPushThatAppliedIsNotPlainlyRefused` shows it, and is expected to fail.
