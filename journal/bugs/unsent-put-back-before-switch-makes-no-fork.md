# A switch hides from a follower that its primary was put back

State: open.

**Found by** reading the proofs that spare an unsent fork, and then shown with three regions, also on b598997d. Only one follower had a push. All of the primary was put back to a snapshot, took other pushes, and yielded to the second follower.
The first was away throughout. On its return it overwrote the push and made no fork. Without the switch it makes one.

**Cause.** Such a primary uses the positions of a timeline again. It can disown a copy by the id of its own entry. Its successor has the ids only of the states that it copied, so the follower goes by timeline and position.

**Tried.** A follower now compares ids if the successor went on from its very position. That does not help once the successor has gone further.
Searching the successor's copies would find only the positions at which it happened to stop, and a fork for all the others would follow most planned switches under load.

**Left to try.** Copies could carry the id of every entry that they pass over. That is a new format.

**Tests.** `TestAPushThatASnapshotLacksIsKeptAfterASwitch` expects the failure.
