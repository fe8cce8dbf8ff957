# A stopping gateway failed every command on a shared SSH connection

State: fixed. Found by a tester of clients, with `clients-stopping-gateway-fails-shared-ssh.sh`.

**How it showed.** With ControlMaster behind a load balancer, each command was told that the gateway was stopping, until it had exited.

**Cause.** The connection went on taking channels.

**Fix.** It refuses them, and OpenSSH then connects anew.

**Cost.** OpenSSH prints a line about that.

**Test.** `TestAStoppingGatewayHasClientsLeaveTheConnectionsThatTheyKeep`.
