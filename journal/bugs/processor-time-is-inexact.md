# A tenant's cpu_seconds has a little of the operator's work, and lacks some of its own

State: open.

Found by reading the manual against the code.

**How it showed.** An import adds the replicas' votes and small reads to a tenant's `cpu_seconds`. Calls of the API and SSH add nothing for the gateway.

**Cause.** The messages on a node's event loop do not say whose work they are. A gateway serves the API and SSH on goroutines, and Go does not time those.

**Fix.** None yet. The first needs a mark in each read and push. The second needs those requests to run as jobs or on the loop.

**Cost.** None.

**Test.** `TestProcessorTimeIsJustTheTenants` in `test/tenants`, which is expected to fail.
