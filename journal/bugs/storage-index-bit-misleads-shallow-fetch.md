# One bad bit in an index gave a shallow fetch a wrong history

State: fixed.

**Found by** the independent test of storage. With a flipped bit in a commit's id, `--deepen` brought nothing, `--shallow-since` was refused, and `--shallow-exclude` gave everything.

**Cause.** Each caller had to ask for an absence to be confirmed, and the search for shallow commits did not. A wrong offset did the same, by making a commit seem a blob.

**Fix.** The one lookup of `pack.Source` confirms every absence. Only the check and the publication of a push do without: other replicas repeat the first, and the second at worst stores an object twice. The search for shallow commits verifies an object that it would pass over for its kind.

**Cost.** The first read that names an unknown object, such as a client's own commit, reads the repository's indexes once after each load.

**Tests.** `TestADamagedIndexMovesNoShallowBoundary`.
