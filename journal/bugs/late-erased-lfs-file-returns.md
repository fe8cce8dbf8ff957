# An old clone put an erased file of Git LFS back in the store

State: fixed.

**Found by** a tester of the fix for late writes, with `late-erased-lfs-file-returns`.

**How it showed.** After `erase` had deleted a leaked file, a clone that still had its commit pushed. The push was refused, but the store had the file again, and served it to whoever knew its id.

**Cause.** Git LFS uploads before Git pushes, and only packs were checked against the erased ids.

**Fix.** A batch and an upload refuse a new file if a spelling of its pointer was erased. An upload that has taken over a second reads the ids again once its file is stored.

**Cost.** One more read for such an upload, and 36 hashes for each new file of a repository from which something was erased.

**Test.** `TestNoUploadBringsBackAFileThatWasErased`.
