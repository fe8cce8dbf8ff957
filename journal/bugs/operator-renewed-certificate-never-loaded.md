# A renewed certificate was never loaded

State: fixed.

A tester of the operator's tools found it, with `operator-renewed-certificate-never-loaded.sh`. The manual unpacks the files as root and then changes their owner. A handshake between the two steps failed to read them, and the process kept its old certificate until its restart.

The watcher noted the files' sizes and times before it read them, and `chown` changes neither. It now notes them only after a read has succeeded, and logs each kind of failure once.

**Cost.** While the files cannot be read, each handshake tries again.

`TestAFileThatCouldNotBeReadIsReadAgain` shows it.
