# A restart waited for a member that had died silently seconds before

State: fixed. Found by the independent test of the core.

**How it showed.** A replica hung, and its group went on for three seconds. Another was restarted cleanly, and waited for the first until an operator vouched for it.

**Cause.** Only a node's own declaration excuses a member from its restart. Two members that do not coordinate exchange a ping only every eight seconds or more.

**Fix.** A node that finds a member silent for 50 ms has the other members ping it. A node that stops pings all, and waits to learn whether the silent ones are down.

**What failed, or was set aside.** A ping on taking the coordinator's note would need no new message. But the second declaration would then come after 1.4 s, and not after 0.75.

**Cost.** One small message to each fellow member for each silence. A stop beside a silent member takes up to a second longer.

**Test.** `TestScenariosOfProgress`, and two mutants.
