# The status page miscounts pushes and fetches

State: open.

An outside tester found it, with no script. The page leaves out the fetches that bring nothing new, unless they fail, so 5 failures in 100 read as 5 of 5. It counts a create as a push, and drops a dead gateway's failures from the sum of all gateways.

`Request.Log` counts only the request that asks for a pack, as a gateway cannot tell the first request of a fetch from that of a listing. Every write of the API sets `Request.Pushed`. And the sum takes only the gateways that are up, because control keeps a dead one's last report for good.

No fix has been tried. `TestStatusCountsTheCommandsOfGit` and `TestADeadGatewaysFailuresStayInTheSum` show it, and are expected to fail.
