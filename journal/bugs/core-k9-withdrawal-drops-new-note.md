# A late withdrawal dropped a newer note

State: fixed. Found by the simulator, and then on real processes by the independent test of the core.

**How it showed.** A dead node started and died again while a keeper's disk stalled. Fifteen calm seconds later, a clean restart waited for the dead node.

**Cause.** Copies of the withdrawal went on being sent after the next declaration, and dropped its note. The declarer believed that it was stored.

**Fix.** Declarations and withdrawals are numbered in each run, and a keeper refuses one that a later declaration has overtaken.

**What failed, or was set aside.** To stop sending the copies would not do, as one may already be on its way.

**Cost.** None.

**Test.** `TestScenariosOfProgress`, and its mutant.
