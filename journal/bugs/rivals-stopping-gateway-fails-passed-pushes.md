# Stopping a primary's gateway failed pushes that went through a follower

State: fixed.

Found by an outside tester, with the script `rivals-stopping-gateway-fails-passed-pushes`.

**How it showed.** One to five pushes got 503 in each restart, though the other gateway was ready.

**Cause.** A stopping gateway gave notice only on `/readyz`, which followers do not ask.

**Fix.** It says so in its greetings, and followers then prefer its peers.

**Cost.** A primary's gateway that followers call takes at least 1.5 s to stop.

**Test.** `TestAGatewayThatIsStoppingIsTheLastResort` in `region/link`, and `TestWhoseGreetingCounts`.
