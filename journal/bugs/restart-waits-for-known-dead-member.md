# A restarted node could wait for a member that was known to be dead

State: fixed.

The simulator found it, in one seed of two million. One member died, the other two restarted 19 s later, and one of them did not count. So the group served nothing. Nothing was lost.

**Cause.** The member had returned from a silence while the keeper of the note about it was away, so the node voided that note through control (rule 20). The member died 200 ms later.
The node's map did not show its own void yet, so it declared the new absence with the earlier count, and that note was void from the start. The node would have declared again at its next review. But a void that arrives in the map caused no review, and nothing else happened until the restart.

**Fix.** A node reviews its absences whenever the map shows a new void of its own, as it already did when control had lost data.

To remember the count that control had confirmed would not have been enough, as control may take a void whose answer is lost. To declare with the count that was only asked for would be unsafe: after a restart the node would void that note with too low a count.

**Cost.** One more review for each void.

**Tests.** The scenario "and once the map shows a void from before it" with its mutant, and `TestOnlyItsOwnVoidsHaveANodeRenewItsNotes`.
