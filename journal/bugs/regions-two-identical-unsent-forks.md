# A former primary could make two identical unsent forks

State: fixed.

**Found by** a trial of landing's rows with two gateways at a former primary. Nothing was lost.

**Cause,** by reading. A fork is named by the repository's position. An attempt that adds rows or keys before the references raises that, so the next attempt missed the first one's fork.

**Fix.** The name leaves those entries out.

**Cost.** One more read for each fork.

**Tests.** `TestAnUnsentForkKeepsItsNameWhileACopyAddsRows`.
