# A control that died in its first start never served

State: fixed. Found by following a lead of the independent test of the core.

**How it showed.** A lone control was killed just as etcd had made its log. The next `quorate up` was still waiting after 40 s, in three runs of three.

**Cause.** etcd makes its log, and only then writes the entries that name the members. On a log without those it waits for ever.

**Fix.** A folder whose log has no term and no snapshot is set aside, like a damaged one. Its member has voted for nobody and acknowledged nothing, so it founds or joins afresh.

**Also.** Once, on a loaded machine, a control ended during `up` with an empty log. A SIGKILL gives just that message. A busy port does not, and `up` ends no process at its timeout. We did not find who sent a signal, and could not repeat it. `up` now gives the signal or the exit status.

**Cost.** None.

**Test.** `TestControlsWhoseFirstStartWasCutShortBeginAgain`.
