# Disks that filled under a push were called "not answering"

State: fixed. Found by `TestPushesLeaveFullDisksInodesForReadsAndPurges`, now and then, and then by the independent check of clients' records.

**How it showed.** Two of three disks ran out of inodes while a push was under way. It was told that a majority was not answering or, if it found no coordinator, `busy`.

**Cause.** Only a ballot passed on a replica's reason. A claim or an entry that failed ended the term with none, and a push that waits sends no probes. A disk with room for small writes gave no reason at all.

**Fix.** A replica names its disk in any abstention that the disk has caused. Every poll keeps those reasons, a term ends with them, and the gateway takes that for the group's outage.

**What failed, or was set aside.** We considered having a waiting push send probes. They would miss a disk that is too full only for this push.

**Cost.** None measured.

**Test.** `TestScenariosOfProgress`, with disks that fill under an entry and under a claim, and its mutant.
