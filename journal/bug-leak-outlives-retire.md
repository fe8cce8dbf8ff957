# The answer to a leaked admin token left its holder admin

State: fixed. Found by the independent test of rights and secrecy.

**How it showed.** The operator rotated, and retired every other key over a minute later. A token that the leaked one had made in between was still admin, and nothing listed it.

**Cause.** After a minute the newest key signed for every maker, whichever key had signed the maker's own token.

**Fix.** `token rotate --leak` (`POST signing-keys?leak=true`) adds a key that signs only for its own tokens. So all that descends from another key's token ends with the other keys, however late they are retired.
Tokens have not changed. A request whose key is retired while it runs no longer gets a token of another key. The steps in the manual now also name the repositories' webhooks and the webhooks' secrets.

**Why a plain rotation is as it was.** It promises that what an old token makes after a minute survives the old key, so that a forge can go on making tokens. That is the same sequence of requests as the leak's,
so only the operator can say which is meant. Signing with the maker's key, or recording the makers' keys, would end those tokens in every rotation. A plain rotation therefore still does not answer a leak.

**Test.** `TestNothingMadeWithALeakedTokenOutlivesTheOtherKeys`.

**Cost.** A key's row gains `after_leak`, which gateways of earlier releases ignore. Upgrade them all before relying on it.
