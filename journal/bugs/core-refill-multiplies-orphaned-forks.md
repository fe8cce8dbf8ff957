# A refill copies the history once for each fork if their parent's name is used again

State: open.

An outside tester found it, with `core-refill-multiplies-orphaned-forks.sh`.

**How it shows.** A repository of 10 MB with 20 forks is purged, and its name is given to something else. A node that
then starts on an empty disk takes 200 MB for a family that takes 10 MB on its peers. On a disk of 150 MB the refill
never ends.

**Likely cause.** `Forks.Link` takes the first relative that has any object (`canGive`), which is the new, unrelated
repository. The fork then counts as linked, and does not wait for a sibling. Later no sibling is a donor for a relink,
as each has links (`usefulTo`).

**Fix.** No fix has been tried.

**Test.** `TestARefilledForkLinksToItsSiblingThoughItsParentsNameIsUsedAgain` (`internal/store`) shows the wrong link.
It is expected to fail.
