# A follower with a shorter `history` destroyed a deleted repository everywhere

State: fixed.

**Found by** the tenth independent test of regions. The primary kept deleted repositories for 90 days, and its follower for 14. After 20 days, a planned switch and a failback, the undelete failed.

**Cause.** A follower's nodes expired its copy by their own setting. After the switch, the former primary copied that as a purge.

**Fix.** A follower's nodes expire only its stages and unsent forks. The primary's expiry is copied. Once promoted, a region goes by its own `history`, so the manual lists that among the settings to copy.

**Cost.** A follower that is cut off or removed keeps deleted repositories for as long as that lasts.

**Tests.** `TestAFollowerExpiresOnlyWhatIsItsOwn`.
