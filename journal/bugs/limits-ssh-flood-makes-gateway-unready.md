# A flood over SSH made a gateway call itself starved

State: fixed. Found by an outside tester, with `limits-ssh-flood-makes-gateway-unready.sh`.

**How it showed.** Up to 30 of 30 probes of `/readyz` failed.

**Cause.** Late timers were always blamed on other processes, but the gateway's own goroutines for SSH and HTTP/2 make them late too.

**Fix.** A gateway is starved only while it also gets under a third of its processors.

**Cost.** A late gateway that gets more than that stays in use.

**Test.** `TestAGatewayThatItsOwnWorkMakesLateIsNotStarved`.
