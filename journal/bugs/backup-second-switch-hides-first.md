# After two switches of regions, a backup let the pushes expire that the first had lost

State: fixed.

**Found by** the fix for [one switch](tools2-backup-forgets-pushes-of-lost-primary.md). A forced switch, a push and a failback between two runs were enough.
An independent test of regions found the same with one switch between the runs, if a planned one before them had inherited the same position.

**Cause.** A description told only what the last switch had inherited, and that was past the saved position.

**Fix.** A description lists the timelines that the history includes, which followers already go by. After any switch, a chain goes on only if they include its last state. Otherwise it stays for good.
Nothing new is stored in the cluster, so this needs no level. A gateway of an earlier release lists none, and the backup then goes by the last switch.

**Cost.** In doubt, a repository is saved afresh and its old chain stays. That is so after a switch if it has had over 15 resets since the last run, or if an earlier release saved it after a reset and it has been pushed to since.

**Test.** `TestASecondSwitchHidesNoLostPushFromABackup`.
