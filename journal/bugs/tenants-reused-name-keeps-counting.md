# A deleted repository counted because an earlier one of its name had a fork

State: fixed.

Found by an outside tester, with the script `tenants-reused-name-keeps-counting`.

**How it showed.** After the delete, 900 kB still counted and the next push was refused.

**Cause.** A fork's parent was found by its name alone.

**Fix.** A deleted repository counts while another has links to its packs, or files that it answers for.

**Cost.** None.

**Test.** `TestEveryOperationIsAskedRoomForWhatItAdds` in `test/tenants`.
