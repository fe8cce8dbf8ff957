# A stopping gateway forgot a push when it closed that push's connection

State: fixed.

Found by CI, where `TestAStoppingGatewayWaitsForThePostOfAPush` failed once with a reset connection.

A gateway that stops waits for each client that has had an advertisement and has yet to push. It kept that record with the client's connection, since Git closes the connection if it has nothing to push.
A library that shares one connection among its commands can begin another command there. The stopping gateway refused that command and closed the connection itself, and so dropped the record.
It then stopped within 20 ms, and the push failed unless it arrived first. The test usually won that race.

Now, when the gateway ends a connection after an answer, the pushes that were expected on it stay expected on any connection (`Connections.EndAfter`). That costs nothing on the path of a push.

The test now waits for a second between the refusal and the push, and fails every time without the fix.
