# A restore to a point in time gave the first owner the new owner's commits

State: fixed.

**Found by** a tester of the fixes for names, with `names-point-in-time-brings-new-owners-state`. A repository was transferred, saved with `--full` and purged, and the first owner used its name again. `repo restore --time` then brought a state from after the transfer, and exited 0.

**Cause.** A whole generation counted as the repository's own if any of its manifests had the name. One from before the transfer stays after `--full`, or after 100 states.

**Fix.** Only the name with which the generation ended counts.

**Cost.** The first owner's states from before the transfer are refused too, as they already were where the backup had one manifest.

**Test.** `TestAPointInTimeBringsNoStateOfAPurgedRepositoryThatHadLeftTheName`.
