# An overload can refuse the wrong requests

State: open.

Outside testers found four ways in which the limits of an overloaded gateway refuse someone who did not cause the overload. No fix has been tried.

| What happens | Likely cause | Shown by |
|---|---|---|
| Quiet repositories are refused in a flood over many others of the same tenant and subject (K5) | `usage.standing` calls a command quiet only beside repositories that have had more, and in a wide flood each has had few | `limits-k5-quiet-refused-in-flood.sh`, in two runs of three |
| Pushes fail when one saturated node coordinates their groups (K13) | `places.at` counts the places at the middle one of a repository's nodes | `limits-k13-saturated-coordinator.sh`, in two runs of four |
| After a transfer, the old owner's requests use the new owner's share (K10) | The door goes by the address, and reads no credentials | Read from the code |
| A tenant's forks get `busy` on idle nodes (K28) | `forkTurns` allows three at once, whatever the load | `TestATenantsFourthForkNeedNotWait`, which is expected to fail |

The first two depend on a race under load, and the project has no test for them or for the third.
