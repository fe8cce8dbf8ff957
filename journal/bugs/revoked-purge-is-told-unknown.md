# A revoked token's purge could make replicas give up objects, and was then answered wrongly

State: fixed.

The simulator found it, in five seeds of two million: a purge whose token was revoked while it waited was told that its outcome is unknown, and the simulator excused a revoked write only if it was refused.

**That answer is right, and the check was wrong.** A gateway whose purge has waited for a second tells the replicas so, and they may then take an entry that is in its way without its objects (rule 13). A refusal would say that nothing has happened.
The scenario "even if its token is then revoked" has them give up an acknowledged push's objects before the revocation. The gateway receives the same messages as in the five seeds, where nothing was given up, so it must give the same answer.
The check now excuses an unknown outcome for a purge whose token was revoked, if the answer names that as the reason, and for nothing else.

Reading the code for this showed two real faults.

| Fault | Fix |
|---|---|
| The gateway's word that a purge waits had no credentials. So replicas gave up objects for a purge whose token's revocation had long returned, as after a pause of its gateway | The word has them, and a replica that knows them to be revoked ignores it |
| The gateway checked the client's rights again after any answer that named a revocation. That turned "the purge may have begun" into a plain 401 | It does so only after a refusal |

The answer now says that an admin must send the purge again, as the revoked token cannot.

**Cost.** None.

**Tests.** The scenario "nothing is given up for one whose token was revoked before" with its mutant, and `TestAPurgeThatMayHaveBegunIsNotRefusedForItsToken`.
