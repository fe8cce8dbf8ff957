package pack

import "golang.org/x/sys/unix"

// populatePages needs Linux 5.14.
func populatePages(pages []byte) error { return unix.Madvise(pages, unix.MADV_POPULATE_READ) }
