# Pushes over SSH took a gateway to five times its budget

State: fixed. Found by an outside tester, with `limits-ssh-pushes-pass-memory-budget.sh`.

**How it showed.** 400 pushes of 4 MB took a gateway with 256 MiB to 1,260 MiB.

**Cause.** The SSH library buffers up to 2 MiB for each channel, and nothing counted that.

**Fix.** A connection pays for its unread input, and its socket is not read while it cannot. The gateway now reaches 224 MiB. The window of HTTP/2 is paid for too. See [memory at the entrance](../memory-at-the-entrance.md).

**Cost.** A connection counts as 80 KiB, so 37 of those 400 pushes were refused.

**Test.** `TestFullQueuesStayWithinTheLeastBudgetAndSpareOtherTenants`.
