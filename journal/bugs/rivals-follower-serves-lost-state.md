# A follower served a state that its primary had lost

State: fixed.

Found by an outside tester, with the script `rivals-follower-serves-lost-state`.

**How it showed.** After the primary was put back to a snapshot, reads at one of the follower's two gateways missed a push that had just been acknowledged.

**Cause.** A gateway that leaves the copying to its peer took any copy at a later position of the same term for current. A primary that is put back uses positions again.

**Fix.** Such a copy counts only if its marks have the very id of the primary's state. Otherwise the gateway asks the primary for the changes itself.

**Cost.** A few local reads when a copy has overtaken a reader. A follower of a prefix now stores marks too.

**Test.** `TestAFollowerServesNoStateThatItsPrimaryHasLost` in `test/regions`.
