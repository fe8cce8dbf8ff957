# An update with `from` that brought no objects was refused for the quota

State: fixed. Found by the independent test of clients.

**How it showed.** A repository over its quota answered `403 over quota: this push would add 32 B`.

**Cause.** The transfer gave a pack of no objects, whose header and checksum were counted.

**Fix.** It gives no pack then.

**Cost.** None.

**Test.** `TestFromBringsOnlyWhatTheTargetLacks`.
