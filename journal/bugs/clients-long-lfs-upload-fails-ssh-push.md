# A push over SSH failed if its LFS uploads took longer than idle_time

State: fixed. Found by a tester of clients, with `clients-long-lfs-upload-fails-ssh-push.sh`.

**How it showed.** Git died of SIGPIPE after the last upload.

**Cause.** Git runs its pre-push hook after the advertisement, and the gateway took that for silence.

**Fix.** The wait for a push's first byte has only the request's deadline, and the gateway sends keep-alives meanwhile. The uploads may go to another gateway, so they cannot move that deadline.

**Cost.** A client that never sends its push is kept for `request_time`. Uploads that take longer than that hour still need a second push.

**Test.** `TestAPushOverSSHOutlastsAHookThatTakesLongerThanTheIdleTime`.
