# A forced promotion exited 0 at a region that then refused every client

State: fixed.

Found by an outside tester, with the script `rivals-promote-succeeds-and-refuses-all`. The region now learns of its removal from the other follower, and `promote` also fails whenever the region refuses clients afterwards. The account is in [rivals-removed-region-lists-nothing](rivals-removed-region-lists-nothing.md).
