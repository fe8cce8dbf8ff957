# Clients of a closed group are told to try again later

State: open.

An outside tester found it, with no script. A group that has lost its majority for good serves nothing until an operator reopens it, so trying again cannot help.

The gateway's router sees only that no majority answers. That the group is closed is worked out by `status`, from the nodes' reports. No fix has been tried.

`TestARepositoryThatLostEveryCopyIsCountedAndItsClientsAreTold` shows it, and is expected to fail.
