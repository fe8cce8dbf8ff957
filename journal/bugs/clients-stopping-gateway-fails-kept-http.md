# A stopping gateway failed every call on a kept HTTP connection

State: fixed. Found by a tester of clients, with `clients-stopping-gateway-fails-kept-http.sh`.

**How it showed.** Behind a load balancer that passes on connections, each retry met the same gateway and got 503.

**Cause.** No answer closed the connection.

**Fix.** From the signal on, each answer of the API or of LFS does, and so does a refused advertisement. Git's other requests do not, as its next one is awaited only while its connection is open.

**Cost.** A connection that was idle throughout the notice still gets one 503.

**Test.** `TestAStoppingGatewayHasClientsLeaveTheConnectionsThatTheyKeep`.
