# Which of the operator's Git configuration an import uses

## The problem

An import from a URL ran Git with all of the operator's configuration, so that their credentials would work. On `6adb15dc` each of these changed what was stored:
`transfer.hideRefs` in a system, global or included file (for `file://`, whose `upload-pack` reads them), `GIT_NAMESPACE`, `url.*.insteadOf` that names a mirror,
and `protocol.version=0` with `init.defaultBranch` for an empty source. An import from a path was cut off from all that, but failed with Git 2.39 if the source itself set `core.useReplaceRefs`.

## Options

| Option | Outcome |
|---|---|
| Override each harmful setting with `-c` | Not built. A list such as `hideRefs` cannot be emptied, and Git keeps such settings from a local `upload-pack` |
| No configuration at all | Not built. Credential helpers, proxies and CA bundles would stop working |
| Read the configuration, and give Git a file of the allowed part | Chosen. It costs two more runs of Git for each import of a URL |

A plain allow-list would break helpers that read `git config forge.token` or `$GIT_TOKEN`. So sections that `git help --config` does not list are kept, and so are variables that are named like credentials.
The file is in a private temporary folder. It may hold a secret from `http.extraHeader`, and stays there if the import is killed with SIGKILL.

`insteadOf` is both a way in (from HTTPS to SSH) and a way to other contents (a mirror). To drop it breaks the first, and to keep it leaves the bug.
The import tries the URL as written, with no prompts, and rewrites it only if that fails. It then says so. A source that is down at that moment is therefore read from the mirror.

## Wrong guesses

- `--git-dir=/dev/null/none` seemed the surest way to name no repository. With it, any `includeIf "gitdir:…"` was fatal, on Git 2.39, 2.51 and 2.56.
- A negative refspec in `remote.origin.fetch` was expected to drop references from a mirror clone. With Git 2.39 it did not.
- `GIT_TRACE` was dropped at first. A test uses it to see that no process is given a password, and operators need it too.
