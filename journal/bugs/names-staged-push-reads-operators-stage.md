# A customer's webhook read the operator's stage

State: fixed.

**Found by** a tester of the fixes for names, with `names-staged-push-reads-operators-stage`. A failed restore of a transferred repository had left its stage under the stored name. The first owner made a repository there, and sent a push with `Quorate-Staged` that deleted a branch. Its webhook got a token for the stage, and cloned that.

**Cause.** Reads and `replace` checked for whom and for which storage a stage was opened. A push from the stage checked neither.

**Fix.** It checks both, and applies only to the generation that it checked.

**Cost.** One more read for such a push, which only a large import or restore to a point in time makes. A stage that 0.8.0 opened records neither, and is taken as before.

**Test.** `TestAPushTakesNothingFromAStageThatIsAnothers`.
