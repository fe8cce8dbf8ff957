# An undelete forgets idempotency keys

State: open.

A reading of the docs listed this. A keyed write applies, the repository is deleted and undeleted, and the retry is judged afresh. It mostly gets 409, though it applied. With `If-Match` it gets 412.

`policy.Repeat` ignores a key from before the generation began, and an undelete begins one, though it keeps the references. It could ignore only those from before the storage id was made.
That changes a verdict which replicas vote on and run again, so it needs a new version of the checking rules. Every keyed write would also have to record its generation, which some refusals do not. It was not tried.
After a purge the name is another repository's, and to forget the keys is right.

`TestAKeyOutlivesADeleteAndAnUndelete` shows it, and is expected to fail.
