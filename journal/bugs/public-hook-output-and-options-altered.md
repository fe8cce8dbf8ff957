# A script's colours and a push's Latin-1 options were altered

State: fixed.

An outside tester found it, with `public-hook-output-and-options-altered.sh`. The pusher read `[31mred[0m`, and the script got U+FFFD.

**Cause.** The gateway dropped the escape byte alone, and options travelled as JSON strings.

**Fix.** Colours, carriage returns and Latin-1 letters pass, and other control sequences still do not. A call has `options_base64` if an option is not UTF-8.

**Test.** `TestOptionsAndOutputPassAsBytes`.
