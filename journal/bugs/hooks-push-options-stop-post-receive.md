# Large push options stopped a repository's post-receive scripts for good

State: fixed.

An outside tester found it, with `hooks-push-options-stop-post-receive.sh`. Twenty pushes made one call of over 96 MiB, which got 413 at every try.

**Cause.** A call was bounded by its updates, and not by bytes.

**Fix.** A call takes no more positions after 128 KiB of names and options. One position cannot be split, so the server takes calls of up to 2 GiB, on disk until their signature is checked.

**Test.** `TestACallIsBoundedByItsOptions`.
