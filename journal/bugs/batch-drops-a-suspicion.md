# A replica ran one entry again and again

State: fixed. Found by seed 339781 of the simulator, one of two million, and seen on no real process.

**How it showed.** A replica failed to run an entry and tried again at once, for ever. A real node would have burnt a core, and that replica would have stayed behind until a restart.

**Cause.** The replica was suspected while a batch of snapshots was being written to it. The end of that write replaced the row in memory with one that had no mark, and the mark was then written to the store.
The store refused every run, and memory saw no reason for a repair. A single snapshot had its own line for this case. The batch, which came later, had none, nor had a check that ends while the mark cannot be written.

**Fix.** The one function that replaces the row now keeps a mark that has yet to be stored. And a run that the store refuses as diverged now marks the replica, like any other sign of damage. It had been the only failure with neither a repair nor a pause.

**Tests.** The scenarios "a batch does not end a suspicion that came while it was written" and "a replica that finds its store flagged is repaired, and does not spin", each with a mutant.
