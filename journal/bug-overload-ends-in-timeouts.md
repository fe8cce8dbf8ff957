# Past capacity, requests timed out and were not told `busy`

State: fixed.

**Found by** the benchmark: at 5,000 pushes a second with reads on 16 cores, 2,900 were served and the rest timed out.
It shows on two cores too, with `bench fleet --repos 200 --rate 900` for 25 s, which is three times their capacity.

**Cause.** The gate refused a new command only after it had waited for all of `limits.queue_time`. Each refusal so held a connection for five seconds.
The clients ran out of connections, began their requests late, and gave up while those still waited.

**Fix.** Once a new command has waited for half of that time, its line takes only as many as it has lately started in such a time. The rest are
refused at once, and so are those already in line who could not start within the whole time. Tests: `TestACallThatCouldNotStartInTimeIsRefusedAtOnce` and `TestAnOverloadedLineKeepsItsWaitShortAndNeverRunsDry`.

| On two cores of a busy machine | Pushes a second | Told `busy` | Timed out |
|---|---|---|---|
| Before, one run | 254 | 8,048 | 77,157 |
| Refusing only newcomers, one run | 265 | 84,473 | 634 |
| After, two runs | 280 and 314 | 89,094 and 84,016 | 198 and 82 |

It was not run again on 16 cores.

**Considered.** A short patience for everyone once a line has stood for a while. Clients in a closed loop always keep a line standing, and would be refused for good.

**Left.** A command that has begun may still wait for twice `limits.queue_time` at each step, which is longer than the benchmark's 10 s.
With two such clusters on the same two cores, at about thirteen times their capacity, 2 to 18% of the failures were still timeouts.

**Cost.** If a line does not move at all, its newcomers are refused after 2.5 s of that, and not 5.
