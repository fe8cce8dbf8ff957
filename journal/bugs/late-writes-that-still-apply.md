# Some late writes can still apply

State: open.

The author of [the rule for late writes](../late-writes.md) found these by reasoning. The manual lists them among its limits, but nobody has shown that they cannot be fixed.

| What can apply | What a fix would take |
|---|---|
| A write that had a majority's votes before its token's revocation returned | The revocation would have to settle every repository |
| A write that waits in a group whose majority is down, and has yet to hear of the revocation | The revocation would have to wait for that group, or the group would have to confirm its rights before it votes again |
| A push that is held up between a follower and its primary | The follower has read it, so it could perhaps name a position. The journal's argument covers only a push that no gateway has read |

No fix has been tried, and no test shows them.
