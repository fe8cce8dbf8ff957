# The fleet under change

## The questions

One machine of 32 cores can start 1,100 nodes, but cannot also give them 5,000 pushes and 25,000 reads a second, and its nodes share one disk and no network. So it cannot say:

1. whether a machine's death and replacement, and a zone's death and return, keep the p99 of the repositories that they touch within two and three times calm, at that load and on repositories with real data;
2. at what rate the fleet gives out, and what gives out first.

The earlier figures are of about 570 cores, and the ceiling's target names that size, so a smaller fleet would not answer the second.
