# A tenant with room was told that it was full

State: fixed.

Found by an outside tester, with the script `record-transfer-counts-twice`.

**How it showed.** Of six overlapping transfers to a tenant that may have six, two got 403.

**Cause.** A write in flight may be in the count as well as in the gateway's claims. The next write gave up after four counts, which took milliseconds.

**Fix.** Only a count refuses. A write waits for the claims in its way to end.

**Cost.** After ten seconds of that it is told `busy`.

**Test.** `TestAWriteThatIsCountedAlreadyTakesItsRoomOnlyOnce` in `internal/gateway/tenancy`, and `TestEveryOperationIsAskedRoomForWhatItAdds` in `test/tenants`.
