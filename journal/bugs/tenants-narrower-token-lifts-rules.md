# A narrower token made its maker the admin of any of its repositories

State: fixed.

An outside tester found it, with `tenants-narrower-token-lifts-rules.sh`. A token with `create:acme/*` and `admin:acme/sandbox/*` may not rename `acme/app` into the sandbox. It made a token with only the first grant, which could.

The check looked only at the token in use. A token now carries the admin globs of each maker that gave it create scope beyond those globs, and a rename is refused if it would make any of them an admin.
One list for all makers would not do: a rename within the first maker's globs can still be a gain for the second.

**Cost.** Such tokens are longer by those globs. Tokens that 0.8.0 made do not carry them, so the changelog says which to revoke. Two tokens that the operator made separately are not known to have one holder.

`TestNoNarrowerTokenMakesItsMakerAnAdmin` shows it.
