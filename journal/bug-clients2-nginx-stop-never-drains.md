# Behind nginx, a graceful stop took ten minutes and then failed pushes

State: fixed.

**Found by** the second independent test of clients. Any steady traffic did it.

**Cause.** nginx moved only refused GETs, and went on sending the POSTs of new conversations, which the gateway must take for ones that had begun.

**Fix.** A refused GET now makes nginx avoid that gateway for 10 s. Closing the gateway's listener early was not tried, as it would race with POSTs that nginx cannot send again.

**Test.** `TestOtherClientsProxiesKeepNewWorkFromAStoppingGateway`.
