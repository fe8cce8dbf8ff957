# An SSH connection that was held back kept its memory for ten minutes after its client had gone

State: fixed.

`TestFullQueuesStayWithinTheLeastBudgetAndSpareOtherTenants` found it in one run of 36. Two minutes after all clients had left, the gateway still counted 8 MB as held, which is all that their subject may hold at the least budget. A variant that sent the crowd away every few seconds showed it in one round of 20, with 36 connections waiting.

**Cause.** The gateway stops reading a socket whose unread input it cannot pay for. If the client then resets the connection, a write fails first. From then on the library gives that error to each read of the channel, so the draining of the input ended. The input stayed unread and the socket held back. Only a read of the socket would have ended the connection, so it stayed until `idle_time`.

**Fix.** A failed write ends the connection. The variant then passed 80 rounds. That costs nothing, as the library never writes to it again.

**Test.** `TestAConnectionThatIsHeldBackEndsWhenAWriteFails`.
