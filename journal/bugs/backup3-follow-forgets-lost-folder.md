# A lost folder of a backup was forgotten in silence if its repository was then deleted

State: fixed.

**Found by** the independent test of the fixes to backups. Every run exited 0, while an undelete could still have saved the repository.

**Cause.** The catalog did not say whether a repository had ever been saved, so this looked like one that was deleted before its first save.

**Fix.** The catalog marks a repository as `unsaved` until a run has saved it. If any other has no files, and was not yet marked as deleted, the next ordinary run fails for it once.

**Cost.** A run that saves a new repository writes the catalog twice.

**Test.** `TestAnErrorIsNoAnswer/lost-folder`.
