# A hung gateway held up scripts for pushes through the others

State: fixed.

An outside tester found it, with `hooks-hung-gateway-holds-scripts.sh`. Pushes were refused after 9 s, and a post-receive script waited five minutes.

**Cause.** The server waited for its chosen gateway for as long as a script may take.

**Fix.** While a call lasts, the client probes its gateway, and turns to another that answers after about two seconds (`UnlessHung`). A short limit on every call would instead cut off a large first copy.

**Test.** `TestAHungGatewayHoldsNoScript`.
