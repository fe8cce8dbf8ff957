# A repository that was created just before a handover got no reset

State: fixed. Found by seed 1000854408 of the simulator, one of two million, and seen on no real process.

**How it showed.** An idle repository still owed its reset two minutes after a handover. No answer was wrong, as its next read or push would have made the reset first. But until then feeds and webhooks were not told of it.

**Cause.** A new coordinator lists its group, and settles each repository that owes a reset. One at position zero owes none. This one's creation had committed, but each member had only recorded it.
The last coordinator's word to publish came after the listing. Nothing was then left recorded, so no replica asked for a coordinator either.

**Fix.** The listing counts a recorded entry as if it were published. A move's listing, which is the only other that stands in for rule 2, already did.

**Tests.** The scenario "so is one whose creation is published only after the listing", and a mutant.
