# Memory is charged at the entrance

**The problem.** The budget was a list of shares that code had to remember to charge. Five ordinary loads took processes to between 1.6 and 10 times theirs. In each, the memory belonged to something that only waited: a transport's window, a buffer made too early, or a job whose client was slow.

**The rule.** `admission.Budget` now admits all of these, at gateways and nodes. Whoever holds bytes must leave free a part of what its repository, its client and its tenant hold, and reads a part of what all reads hold. It replaced `maxStreams`, `maxUploads` and `maxFollowers`. Fixed parts for each tenant would have wasted most of the memory whenever one tenant is alone.

## Windows

| Transport | Options | Chosen |
|---|---|---|
| gRPC, to a node | Pay 2 MiB for each stream, which refuses a burst of 300 pushes at a small budget. Or a small window with large messages, which waits a round trip for each | The node asks for the pack once its job runs, and the job's memory covers the window |
| gRPC, to a gateway | The window belongs to the connection, and cannot change | A stream uses a connection with 2 MiB if there is memory to spare, and otherwise one with 64 KiB. It waits for that much |
| SSH | The library's 2 MiB is fixed, and the command is unknown when it is granted. To pay it for each channel allows about 200 commands at 2 GiB | Pay for what has arrived, and stop reading the socket |
| HTTP/2 | | The window follows the budget, and a request pays it, or its length if that is less |

## What failed

- The SSH socket was at first read whenever every command was inside `Read`. On a busy gateway a command that has been woken stays there for long, and the gateway still reached 734 MiB. Now the count alone decides, and it is cleared after 250 ms in which all commands have waited.
- A refused SSH push left its input unread. The socket stayed held back, so the client's close was never seen. The test that all reservations return to zero found this.
- One budget for waiting streams and for sending ones would let the waiters take the room that they wait for. They are separate.

## Numbers

The most resident memory in MiB, with a budget of 256. The machine was very busy, so only memory and failures were compared.

| Load | Before | After |
|---|---|---|
| 50 readers of large events, node | 1,100 to 2,700 | 225 |
| 300 slow clones with full spools, node and gateway | 750 to 1,600, and 900 | 206 and 114 |
| 400 pushes over SSH, gateway | 1,260 | 224 |
| 300 waiting pushes, node | 730 to 860 | 229 |
| 3,500 waiting archives, node | 412 to 434 | 187 |

With all of these at once and a budget of 128, nodes took at most 95 MiB and the gateway 123, apart from the program's own pages. None of this ran under a cgroup's limit.

## Not charged

A node's listing of all references of a repository, a connection that has not yet authenticated, and the tables of a pool of checkouts that is in use. Each class of jobs may still reserve half of the budget.
