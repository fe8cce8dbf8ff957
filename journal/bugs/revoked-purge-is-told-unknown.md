# A purge whose token is revoked meanwhile is told that its outcome is unknown

State: open.

The simulator found it, in five of two million seeds. The purge is told that it "may have begun, and must be sent again", which its revoked token cannot do. The simulator excuses a revoked write only if it is refused.

A replica may indeed have begun to destroy the repository by then, so the answer may be right, and the simulator's check too strict. That has not been decided.

`TestRunsThatStillFail` shows it, and is expected to fail.
