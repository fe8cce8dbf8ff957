# A full disk and a node with broken links stopped three sound replicas

State: fixed. Found by the independent check of clients' records.

**How it showed.** A coordinator reached only two of its four peers, and one of those was full. Its groups refused every push.

**Cause.** The coordinator reached a majority that could not commit together. Those members heard it, stayed loyal, and so defeated the others' pre-votes. It stepped aside only if its own replica had failed it.

**Fix.** Rule 23. Any poll that is stuck offers the group, and names the members that have failed it. An heir takes it only if its pre-vote finds a majority among the rest. That replaces the earlier case.

**What failed, or was set aside.** A plain handover on each stuck poll was set aside: one repository that no coordinator can serve would move its whole group twice a second.

**Cost.** A push waits about 0.8 s for the offer. The group goes back to its home every ten seconds, and so pays that again while the faults last.

**Test.** `TestScenariosOfAFaultyMinority`, and its mutant. Of its 300 draws 12 failed before. Of 3,000 none failed afterwards.
