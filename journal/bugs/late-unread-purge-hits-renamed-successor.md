# A purge that had waited unread destroyed a repository that was renamed to its name

State: fixed.

**Found by** a tester of the fix for late writes, with `late-unread-purge-hits-renamed-successor`.

**How it showed.** A purge with no version waited in a paused gateway's socket, which stayed open. It was sent again, and another repository was renamed to that name. The gateway resumed and purged that one.

**Cause.** The gateway looked the name up as it resumed. In the other repository's history, nothing since the request's arrival overtook a purge.

**Fix, cost and test.** Those of [the push that had lost](late-unread-push-applies-after-lost-race.md).
