# Replacing a region's authority cut the regions apart at a later restart

State: fixed.

**Found by** an independent test of regions. After the three steps of `renew --authority` both regions were healthy, as their connections stayed open. The next new connection failed, and the follower then refused every client.

**Cause.** A region's row has a copy of its authorities, made at its enrolment, and only `regions address --ca` changed it.

**Fix.** Each gateway compares the authorities that it trusts with its region's row, and the primary brings the row up to date. A follower asks for that in its greetings.
The row only moves forward, so machines that get their files at different times do not undo each other. A dropped authority leaves it too, so other regions stop trusting a stolen certificate.

**Not taken.** `renew` could have called the cluster, but it works on a folder alone, and must do so when the certificates have expired.

**Cost.** When a row changes, other regions connect to it afresh, and a write that a follower is passing on may end as unknown. A row that an earlier release left without any present authority still needs `regions address --ca`.

**Tests.** `TestRegionsLearnEachOthersNewAuthorities` and `TestACopyOfTheAuthoritiesOnlyMovesForward`.
