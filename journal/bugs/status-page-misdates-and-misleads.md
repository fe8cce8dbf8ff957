# The status page misdated an outage, and lost its last diagnosis

State: fixed.

An outside tester found three small faults, with no script.

| It showed as | Cause | Fix | Test |
|---|---|---|---|
| An outage was dated from control's return | A survey without control has none of control's problems, so they all looked new | The page now says that they were already there | `TestAnOutageIsNotDatedFromControlsReturn` |
| A healthy card said "Requests have been failing" | Gateways remember a failure for a minute | A healthy card says that they failed within the last minute | `TestAHealthyCardDoesNotSayThatRequestsAreFailing` |
| With its gateway dead, a click on a runbook lost the last problems | The link replaced the page | It opens beside the page | `TestARunbookOpensBesideThePage` |
