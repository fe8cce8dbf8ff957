# Fetches with extreme arguments were refused, where stock Git serves them

State: fixed.

**Found by** a comparison with `git upload-pack`. `--shallow-since=never`, a date before 1970, `--filter=tree:0x2` and a `blob:limit` of over 18 digits got 400.

**Cause.** The parser took only positive dates, and a filter's numbers only as short decimals.

**Fix.** Numbers are read as Git reads them. A date before 1970 means all of the history. The gateway passes a filter on with decimal numbers, so nodes need know no other spelling.

A mirror with `--filter=object:type=commit` failed if a reference named a commit's tree, which `git pack-objects` then leaves out. Git 2.39's own server failed too.
That filter is now served as `tree:0`, without Git: `TestACloneOfOnlyCommitsHasATreeThatAReferenceNames`.

A depth of over 2^31-1 is still refused. No Git sends one, and Git 2.39 serves it only by overflow.

**Cost.** None.

**Tests.** `TestUnusualOptionsOfACloneGiveWhatStockGitGives` and `TestAFilterIsPassedOnInItsPlainestSpelling`.
