# A backup destroyed the only copy of a push that a forced switch had lost

State: fixed. Found by the independent test of backups.

**How it showed.** A push came while a run was checking the repository's bundles, and was saved. It never crossed, and the follower was forced. The next run kept no manifest for good, so the push went with the next prune or expiry.

**Cause.** A manifest's position is from before its references are listed. The switch was judged by that, and not by the last bundle's.

**Fix.** A history includes a saved one only if it reaches the greater of the two. Manifests already have both.

**Cost.** A chain stays for good if the switch lost a push that came just after the listing, though it lacks that push.

**Test.** `TestASwitchThatLostAPushWhichCameDuringTheLastSaveBeginsANewChain`.
