# Status forgets the repositories that lost every copy

State: open.

An outside tester wiped three of six nodes that held 200 repositories. 103 refused requests, and the page said "96 of 193". With all six wiped it said "0 of 0". It does add "or more".

The counts come from the nodes' last reports, and an emptied node's report replaces its earlier one. No fix has been tried.

`TestARepositoryThatLostEveryCopyIsCountedAndItsClientsAreTold` shows it, and is expected to fail.
