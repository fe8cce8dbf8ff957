# `erase` does not delete the LFS file of a pointer with `ext-` lines

State: open.

It names the file and exits 1, so the operator must delete it. The gateway matches a file by rebuilding its pointer, and cannot guess those lines.

Having the command read the pointer before it prunes was tried. That failed, as the API serves no object that the references do not reach. The nodes would have to report the pointers among the objects that they erase.

`TestEraseDeletesTheFileOfAPointerWithExtensions` shows it, and is expected to fail.
