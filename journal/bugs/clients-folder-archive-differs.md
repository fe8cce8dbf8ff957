# A folder's archive differed from Git's

State: fixed.

An outside tester found it, with `clients-folder-archive-differs.sh`. If a `.gitattributes` above the folder began with a byte order mark, the archive heeded a line that `git archive` does not.

The short way lays those files out on disk, where Git skips the mark and reads past a NUL. In a blob it does neither. A file with either now takes the long way, in which Git reads the blob.

`TestAFoldersArchiveReadsTheAttributesAboveItAsGitReadsABlob` shows it.
