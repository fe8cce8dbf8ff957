# A failback to a region on 0.7.0 lost every LFS file

State: fixed.

Found by an outside tester, with the script `regions-failback-to-old-release-loses-lfs`. The account is in [regions-old-follower-ignores-transfer](regions-old-follower-ignores-transfer.md).
