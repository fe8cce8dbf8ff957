# A small commit with no length was always told `busy`

State: fixed.

**Found by** the independent review of the gateway. An idle gateway with 256 MiB refused a chunked body of 139 bytes.

**Cause.** A body of unknown length reserved three times the largest that is allowed.

**Fix.** It pays as its bytes arrive. A body that could never fit gets 413, with the limit's name.

**Cost.** Such a body can be told `busy` halfway.

**Test.** `TestABodyIsToldBusyOnlyIfItCouldFitLater`.
