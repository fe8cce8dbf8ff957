# The throttle delayed pushes, and took just as many

State: fixed.

An outside tester found it, with `hot-throttle-only-delays.sh`.

**How it showed.** A repository took 500 pushes a second from clients that do not wait for each other. A replica that
could not catch up asked for a quarter as many. Most pushes then waited a second, but 451 to 463 a second were still
taken, so the replica gained nothing.

**Cause.** `throttle.delay` capped each wait at a quarter of the push's timeout, and then let it through. Once all waits
were at the cap, pushes left as fast as they came. A delay lowers the rate only of clients that wait for their last
answer. To lower that of the others, the coordinator would have to refuse pushes that two sound replicas can take.

**Fix.** The throttle is deleted. A replica of 0.8.0 may still ask for it during an upgrade, and is ignored.

**Cost.** Clients that do wait for each other no longer give a lagging replica 20 s at a quarter of the rate.

A replica that never keeps up costs the others nothing that we could measure. After 73 s at 500 pushes a second, with one
replica at a fortieth of a core and 20,000 entries behind, they had 848 and 868 MB of memory, and 268 and 263 MB on disk.
With all three current they had 715 to 906 MB, and 264 to 278. `status` named the node and its lag.

**Test.** `TestAReplicaThatLagsDelaysNoPush` (`internal/consensus/coordinator`).
