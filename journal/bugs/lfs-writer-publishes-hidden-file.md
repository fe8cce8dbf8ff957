# A writer who knows a hidden LFS file's id can download it

State: open.

The writer pushes a pointer to a visible branch. The file is then no longer one that only hidden references lead to. Quorate tells no such client the id.

A push does not read its pointers, so nothing tells this from an admin who publishes the file. A fix would keep a file hidden until an admin publishes it or someone uploads its bytes. None has been tried.

`TestAWriterWhoKnowsOnlyAHiddenFilesIDCannotDownloadIt` shows it, and is expected to fail.
