# A merge at which Git aborts got 503 for ever

State: fixed.

An outside tester found it, with `clients-merge-that-aborts-git-gets-503.sh`. Git 2.39 fails an assertion in an ordinary merge, and the API said to try again.

Only exit status 128 counted as Git giving up. Its own SIGABRT now counts too, so two replicas' word gives 422. Each node still verifies the repository after such an end, as damage could cause it too.

`TestAGitThatAbortsHasGivenUp` shows it.
