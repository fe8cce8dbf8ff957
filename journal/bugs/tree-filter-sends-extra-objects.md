# A clone with `tree:0` gets a few more objects than from stock Git

State: open. Found by the long run of the random test of clients.

**How it shows.** A light tag names a tree. `clone --no-single-branch --depth=1 --filter=tree:0` then has three objects more than from `git http-backend` 2.39. None is missing.

**Cause.** Not traced.

**Left to try.** Nothing has been tried.

**Cost.** None, as nothing was changed.

**Test.** None in CI. `go test ./test/clients -run 'RandomOperations/^Git$/^25$' -seeds 100 -steps 15` fails.
