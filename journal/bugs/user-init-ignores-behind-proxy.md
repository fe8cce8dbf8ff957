# A second init ignored --behind-proxy

State: fixed.

An outside tester found it, with `user-init-ignores-behind-proxy.sh`. The command exited 0, and even a new gateway spoke HTTPS.

The flag was read only for a new cluster, and was not compared with the plan as the other such flags are. It is now refused, with the settings to change instead.

`TestBadRequestsChangeNothing` shows it.
