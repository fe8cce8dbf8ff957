# A replica behind a slow link never caught up

State: fixed. Found by the second independent test of the core.

**How it showed.** A node that lacked 6 MB returned on a link of 8 Mbit/s. After 85 s it had been sent about 90 MB, and was still stale.

**Cause.** A page of up to 4 MiB got two seconds, and a late one was dropped and asked for again.

**Fix.** A late page is still timed, and the repair's next pull gets twice that long more.

**What failed, or was set aside.** To double the wait after each silence would also slow every repair whose messages are merely lost.

**Cost.** After one late page, a pull that is lost is noticed later. A page may still come from two sources.

**Test.** `TestScenariosOfProgress`, and its mutant.
