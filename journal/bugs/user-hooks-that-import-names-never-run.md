# Scripts that the import named were never run

State: fixed.

An outside tester found it, with `user-hooks-that-import-names-never-run.sh`. The import named scripts in `custom_hooks`, under `core.hooksPath` and in a folder without `.git`, and advised `hooks serve`. That accepted the pushes which they forbid.

**Cause.** The two commands each had a list of places.

**Fix.** Both use `hooks.ReadHome`. The import says what the folder must be named, and that `proc-receive` is never run. A link or a `core.hooksPath` that leads nowhere refuses pushes. It costs one `git config` for each call about a repository whose folder has a `config`.

**Test.** `TestScriptsAreFoundWhereTheImportFindsThem`.
