package types

import "quorate/internal/git"

// An admin's backup, restore or erase makes these calls under a repository's info/lfs/, with TransferHeader.
const (
	// LFSFilesCall lists the repository's files, as an LFSPage. It takes after, and since, which is a commit of the table.
	LFSFilesCall = "admin/files"
	// LFSNamedCall lists the ids of the files that the repository's references lead to, as an LFSPage.
	LFSNamedCall = "admin/named"
	// LFSStoredCall lists what the store has for the repository's family, as LFSStored. The repository need not exist.
	LFSStoredCall = "admin/stored"
)

// LFSPage is a part of a listing of files. A page may be empty, and only the last has no Next.
type LFSPage struct {
	Files []git.LFSPointer `json:"files"`
	Next  string           `json:"next,omitempty"`
}

// LFSStored is a file in the store, or what is left of one.
type LFSStored struct {
	// ID is the start of its name, which in an unfinished file may be no id.
	ID       string `json:"oid"`
	Location string `json:"location"`
}
