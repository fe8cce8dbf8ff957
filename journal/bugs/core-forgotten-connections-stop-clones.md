# Clones and large pushes fail after a firewall has forgotten a gateway's connections

State: open.

An outside tester found it, with `core-forgotten-connections-stop-clones.sh`.

**How it shows.** A firewall drops the packets of the open connections from a gateway to the nodes, and passes new ones.
Ten seconds later `status` is healthy and small pushes work. Yet a push of 2 MB is refused with `no quorum`. Clones and
commits through the API hang for half a minute or more, and some then get 503.

**Likely cause.** A gateway's connections for streams have no keep-alive, and are dropped only by a call that misses two
pings. `reads.Client.try` mostly gives up before that, and keeps the connection. `staging.tally` does drop it, but does
not try a node again that was silent within the last second.

**Fix.** No fix has been tried.

**Test.** `TestAPackIsStagedOverNewConnectionsOnceTheOldOnesAreSilent` (`internal/services/staging`) shows the refused
push, and is expected to fail. Only the script shows the clones, whose fate is a tie between two timers.
