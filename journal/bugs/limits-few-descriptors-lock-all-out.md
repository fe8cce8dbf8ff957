# With few descriptors, idle connections locked everybody out

State: fixed. Found by an outside tester, with `limits-few-descriptors-lock-all-out.sh`.

**How it showed.** With 4,096 descriptors and 4,200 idle connections, not even `/healthz` was answered.

**Cause.** Room was made only at `max_connections`, whatever the limit on open files.

**Fix.** HTTP gets at most half of the descriptors, and SSH a quarter. If they run out all the same, a stalled connection makes room.

**Cost.** A gateway with under 65,536 descriptors takes fewer connections than before.

**Test.** `TestIdleConnectionsThatUseUpTheDescriptorsLockNobodyOut`.
