# A hung LFS folder stopped Git, or killed the gateway

State: fixed.

**Found by** an outside tester, with `disks-hung-lfs-store-stops-git`. Each abandoned request kept a thread and its memory.

**Cause.** Calls into a folder ignored their contexts, and nothing counted them.

**Fix.** `bucket.Shared` makes each call on a goroutine of its own, with its own buffer, so the request can leave. At most 128 are in the folder. Once all are taken and none has ended for 5 s, more fail at once. An upload reads from its client between calls, so slow clients hold none. After the script's 2,000 requests the gateway had 137 threads.

**Cost.** A copy and a goroutine for each 64 KiB. One family's hung folder can use up all the calls, and LFS then fails for all.

**Test.** `TestCallsIntoAFolderThatHangsAreLimitedAndLetTheirCallersGo`.
