# After a restart, the hook server refused every push

State: fixed.

An outside tester found it, with `hooks-restart-refuses-all-pushes.sh`. The new server deleted the running script's repository, and the old one then deleted the new one's folder.

**Cause.** The scratch folder was named by the address, which a stopping server frees before its scripts end.

**Fix.** Each server has a folder of its own, which it locks. It deletes only folders that nobody has locked, and makes its own again if that goes.

**Test.** `TestAServerThatStartsLeavesAStoppingOneItsRepository`.
