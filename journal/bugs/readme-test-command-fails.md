# The README's test command failed

State: fixed.

An outside tester found that `go test ./...` failed in a clean clone, even on 32 idle cores. Go kills a package after ten minutes, and counts the time for which it waits for its share of the machine. CI passed only because it set a longer limit, and ran the packages in three steps.

No file of a module can change that limit, and on four cores several packages need more than ten minutes by themselves. So the README's command is now `scripts/test`, which has those steps, and a limit that follows the number of cores. CI calls it with no flags of its own. Plain `go test ./...` still meets Go's limit.
