# A script that a restart killed counted as run

State: fixed.

An outside tester found it, with `hooks-service-restart-loses-post-receive.sh`. SIGTERM to the server and its script, as systemd sends it, lost that push's run.

**Cause.** Any end of a script was a finished run.

**Fix.** A script that fails while the server stops is run again. The server's signal may come second, so after a death by a signal it waits a second to see. A script also dies with a server that is killed.

**Test.** `TestAScriptThatAStopCutsShortRunsAgain`.
