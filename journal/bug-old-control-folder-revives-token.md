# A control that is put back from an old copy of its folder revives a revoked token

State: open. Found by reading the recovery of control, and since reproduced. No fix has been tried.

**How it shows.** Control's data folder is replaced by a copy from before a revocation, without `control restore`. A gateway with no saved map starts while no node is up, and accepts the token.

**Cause.** Control learns that it has gone back in time only when some process offers newer rows. Until then its word alone confirms a gateway's rights.

**A fix to try.** Have a control whose members have all restarted count as unsure until half of the nodes have compared their rows with it.

**Test.** `TestAControlFromAnOldFolderRevivesNoRevokedToken`, expected to fail.
