# A restarted node can wait for a member that was known to be dead

State: open.

The simulator found it, in seed 1000935537, and in no other of two million. Disks are trusted, and one member dies after long silences and splits. The other two restart, and six seconds later one of them still does not count. So the group serves nothing. Nothing is lost.

The cause has not been looked for. `TestRunsThatStillFail` shows it, and is expected to fail.
