# A restart of a log shipper ended the process

State: fixed.

**Found by** the independent review of the gateway. A gateway and a node ended at their next line, without a word.

**Cause.** Go raises SIGPIPE for a broken standard error, unless the program catches or ignores that signal.

**Fix.** `telemetry.Start` catches it, for every role. Lines that cannot be written count as dropped. To ignore the signal would have passed that on to Git.

**Cost.** None.

**Test.** `TestALogWhoseReaderHasGoneEndsNoProcess`.
