package protocol

import (
	"crypto/sha256"
	"fmt"
	"strings"
)

// LFSFilesRef is the table of a repository's files of Git LFS, by their ids. A fork starts with its parent's rows, and so shares those files.
// The table also has a row for each repository that has uploaded to it, with the bytes that count against that one's quota.
const LFSFilesRef = InheritedTableRefs + "lfs"

// LFSUsage is the row that adds up a table's files that were uploaded to one repository.
// A fork inherits its parent's too, which counts toward the fork's tenant once the parent is purged.
type LFSUsage struct {
	Bytes int64 `json:"bytes"`
	// Generation is the repository's at its first upload. It tells the row from that of a purged repository of the same name.
	Generation uint64 `json:"generation"`
	// Dropped is the size of the files that prunes have taken off Bytes, and DroppedSum the exclusive or of their ids' hashes.
	// Two tables that agree in both have dropped the same files, so one has all that the other has.
	Dropped    int64  `json:"dropped,omitempty"`
	DroppedSum uint64 `json:"dropped_sum,omitempty"`
}

// LFSPayer stands for a repository in the rows of the files that were uploaded to it.
func LFSPayer(repo string) string { return fmt.Sprintf("%.8x", sha256.Sum256([]byte(repo))) }

// HasLFSFile reports whether a repository has the file of one of its rows. OnlyFor is empty, or the LFSPayer that keeps it from its forks.
func HasLFSFile(repo, onlyFor string) bool {
	if parent, unsent := CutUnsent(repo); unsent { // It has its parent's hidden references too.
		repo = parent
	}
	return onlyFor == "" || onlyFor == LFSPayer(repo) || repo == FamilyOf(repo)
}

// LFSUsageKey returns the key of a repository's LFSUsage.
func LFSUsageKey(repo string) string { return LFSPayersKey(LFSPayer(repo)) }

// LFSPayersKey is LFSUsageKey for an LFSPayer. It is no file's id, as it is not hexadecimal.
func LFSPayersKey(payer string) string { return "used" + payer }

// FamilyOfLFSFolder undoes LFSFolder.
func FamilyOfLFSFolder(folder string) (family string, ok bool) {
	family = strings.ReplaceAll(folder[:max(strings.LastIndexByte(folder, '+'), 0)], "~", "/")
	return family, ValidRepoName(family) == nil && LFSFolder(family) == folder
}

// LFSFolder returns the folder that has the files of a repository's family, in the store or in a backup.
// It is one name of under 255 bytes. Its hash keeps Acme/app and acme/app apart on a disk that ignores case.
func LFSFolder(repo string) string {
	family := FamilyOf(repo)
	return fmt.Sprintf("%s+%.8x", strings.ReplaceAll(family, "/", "~"), sha256.Sum256([]byte(family)))
}
