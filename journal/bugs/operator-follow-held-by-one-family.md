# One family's check held up every repository in --follow

State: fixed.

**Found by** the independent test of the operator's tools. Sixteen forks waited for their parent's check, and nothing else was saved.

**Cause.** A job kept its worker while it waited for a lock, and a lender's check locked its whole family.

**Fix.** A job gives up its worker while it waits. A check locks only its own folder, so only a fork that must borrow waits for it.

**Cost.** None.

**Test.** `TestFollowing/held-family`.
