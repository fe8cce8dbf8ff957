package pack

import "syscall"

// errCorrupted is what ext4 and XFS return for a file whose extents or inode are damaged.
const errCorrupted = syscall.EUCLEAN
