# A cached clone that is damaged is served again and again

State: open.

An outside tester found it, with `disks-damaged-cached-clone-is-served.sh`.

**How it shows.** One bit flips in the file in which a node or a gateway keeps a clone's pack. Every equal clone then
fails in Git with `pack has bad object`. No other replica is tried, nothing is logged, and `verify` finds nothing. At a
node it ends after five minutes, or when a reference changes. At a gateway it ends after 30 s.

**Likely cause.** `services/reads/spool` keeps no checksum of an answer's file, and neither the node nor the gateway
checks the pack's trailer.

**Fix.** No fix has been tried.

**Test.** `TestACachedCloneThatIsDamagedIsNotServed` (`internal/services/reads`) flips a bit of a node's copy. It is
expected to fail.
