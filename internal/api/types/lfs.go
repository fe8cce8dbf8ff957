package types

import (
	"slices"

	"quorate/internal/git"
)

// An admin's backup, restore or erase makes these calls under a repository's info/lfs/, with TransferHeader.
const (
	// LFSFilesCall lists the repository's files, as an LFSPage. It takes after, and since, which is a commit of the table.
	// With stored=true it leaves out those that a prune has dropped and the store no longer has.
	LFSFilesCall = "admin/files"
	// LFSNamedCall lists the files that the repository's references lead to, as an LFSPage.
	LFSNamedCall = "admin/named"
	// LFSStoredCall lists what the store has for the repository's family, as LFSStored. The repository need not exist.
	LFSStoredCall = "admin/stored"
	// LFSEraseCall takes an LFSErasure, and deletes those of its files that no repository of the family needs. The repository need not exist.
	LFSEraseCall = "admin/erase"
)

// LFSPage is a part of a listing of files. A page may be empty, and only the last has no Next.
type LFSPage struct {
	Files []git.LFSPointer `json:"files"`
	// Dropped has the ids of those that no pointer named at a prune.
	Dropped []string `json:"dropped,omitempty"`
	Next    string   `json:"next,omitempty"`
}

// LFSErasure names files by the ids of their pointers' blobs. If the whole family is purged, it stands for all its files.
type LFSErasure struct {
	Pointers []string `json:"pointers"`
}

// LFSStored is a file in the store, or what is left of one.
type LFSStored struct {
	// ID is the start of its name, which in an unfinished file may be no id.
	ID       string `json:"oid"`
	Location string `json:"location"`
}

// SharesLFSMark reports whether a gateway sees the store that has some marks.
func (p *Presence) SharesLFSMark(marks []string) bool {
	return slices.ContainsFunc(marks, func(mark string) bool { return slices.Contains(p.LFSMarks, mark) })
}
