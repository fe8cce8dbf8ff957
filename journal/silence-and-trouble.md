# Silence closes nothing, and a node reports its own trouble

## No turns at a start

With few partners, a start costs each survivor a few handshakes at any size of fleet, so the turns were deleted.
