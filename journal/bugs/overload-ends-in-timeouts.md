# Past capacity, requests timed out and were not told `busy`

State: fixed for clients with over 1,500 connections to a gateway, or whose connections make a line of 2.5 s. `TestAClientWithFewConnectionsIsToldBusyBeforeItsRequestsTimeOut` has the second case.

**A client with fewer still times out in its own queue, and no gate can mend that.** It sends a request whenever one is answered, exactly as a crowd does whose members wait for their answers.
The two differ only once refusals have emptied the client's queue, and by then the crowd would have been refused for nothing. The rest of this record is about the gate before [this one](../serving-an-overload.md).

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

On 16 vCPUs of a quiet machine, the fix (`9e13f97`) and its parent took turns at `DURATION=30 RATE=5000 scripts/targets ./quorate peak --seed 1 --warmup 0s`, which makes 898,656 requests.

| Build | Reads told `busy` | Pushes told `busy` | Reads timed out | Pushes timed out | Pushes a second |
|---|---|---|---|---|---|
| Before | 0, 0, 0 | 0, 0, 0 | 161,659, 0, 0 | 48,948, 18,221, 18,551 | 2,772, 3,638, 3,636 |
| After | 811, 6,022, 44,066 | 27, 192, 7,427 | 38,336, 0, 0 | 27,717, 19,382, 9,693 | 3,350, 3,602, 3,759 |

In the first pair the vCPUs waited for the host for 93 and 15 s. [Other runs](../cost-of-the-fixes.md#past-capacity) on 8 vCPUs ended about half of their failures in timeouts.

**Considered.** A short patience for everyone once a line has stood for a while. Clients in a closed loop always keep a line standing, and would be refused for good.

**A second cause.** A command that had begun could wait for twice `limits.queue_time` at each call to the cluster, and one request makes several.
A fetch that was refused under the read lease went on to wait for a probe, and then for another read. Now the calls of a Git request or a write share that time.
Test: `TestTheStepsOfARequestShareItsWaitAtTheGate`. Its effect under load was not measured.

**Left.** Nearly all of those timeouts are the generator's `not sent`. It keeps at most 8,192 requests in flight, and began its work 4 to 7.5 s late at p99.
By reading, so few requests seldom make a line of 2.5 s at the gate. So little is refused, and the excess waits in the clients, where the gateway cannot see it.
`TestAClientWithFewConnectionsIsToldBusyBeforeItsRequestsTimeOut` shows that on the gate's own line, and is expected to fail. With ten times the connections, none of its requests times out.
To the gateway such a client looks like a crowd in a closed loop that is served in 0.4 s, so any rule that refuses the one refuses the other.

**Tried, and not kept.** Cutting a line sooner, in that test's model of the gate's line. Each run served 15,000 requests in a minute.

| A line is cut at | Timed out unsent, of 100 connections | Of 20 connections | Told `busy`, in a closed loop of 100 that retries at once |
|---|---|---|---|
| 2.5 s, as now | 1,567 | 1,647 | 0 |
| 1 s | 1,567 | 1,647 | 0 |
| 300 ms | 0 | 1,647 | 44,723 |
| 100 ms | 0 | 1,647 | 44,971 |

So a cut that ends the timeouts refuses clients who are served in 0.4 s today, and a client with fewer connections times out all the same.

Each request of a command still has its own wait, as the next may go to another gateway. So a push may wait for 15 s in all, which is longer than the benchmark's 10 s.
Before the second fix, with two such clusters on the same two cores, at about thirteen times their capacity, 2 to 18% of the failures were still timeouts.

**Cost.** Reads that would have been served late are refused: up to 6% in these runs. That is the fix's price, and no false answer, as the load was a third over capacity.
But a line is cut at half of `limits.queue_time`, so some of them would have started within the whole of it. If a line does not move at all, its newcomers are refused after 2.5 s of that, and not 5.
A read of references that several requests share has the time that is left to the first of them.
