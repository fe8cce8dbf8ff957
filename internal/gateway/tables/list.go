package tables

import (
	"context"
	"encoding/hex"
	"errors"
	"strings"

	"quorate/internal/git"
	"quorate/internal/protocol"
)

// Listing asks for a table's first rows, in order of key.
type Listing struct {
	// Format is the repository's.
	Format git.Format
	// After is empty, or the Next of the page before.
	After string
	// Since, unless empty, is an earlier commit of the table. The rows that were the same there may be left out.
	Since string
	// Limit is from 1 to MaxKeys.
	Limit int
}

// Page is a part of a listing, from one commit. It may have fewer rows than were asked for, and only the last has no Next.
type Page struct {
	Keys []string
	Rows Rows
	Next string
}

// pastPrefix sorts after every key that starts with the text before it.
const pastPrefix = "~"

// List reads one level of folders at a time, and keeps the first prefixes of keys that could be on the page.
func (ts *Tables) List(ctx context.Context, t Table, l Listing) (page Page, _ error) {
	rev, prefixes := t.Ref, []string{""}
	for level := 0; level <= protocol.RowDepth && len(prefixes) > 0; level++ {
		folders, commit, err := ts.readFolders(ctx, t, rev, prefixes)
		if err != nil || len(commit) == 0 {
			return Page{}, err
		}
		earlier := make([][]byte, len(folders))
		if l.Since != "" {
			switch found, _, err := ts.readFolders(ctx, t, l.Since, prefixes); {
			case errors.Is(err, errContended): // A restore has replaced that commit, so every row counts as new.
				l.Since = ""
			case err != nil:
				return Page{}, err
			default:
				earlier = found
			}
		}
		rev, page.Keys = hex.EncodeToString(commit), nil
		for i, folder := range folders {
			was := l.Format.Entries(earlier[i])
			for entry := l.Format.Entries(folder); entry.Exists(); entry.Next() {
				key, before := prefixes[i]+string(entry.Name()), was.Seek(entry.Entry)
				if key+pastPrefix > l.After && (!before.Exists() || before.ID() != entry.ID()) {
					page.Keys = append(page.Keys, key)
				}
			}
		}
		if len(page.Keys) > l.Limit {
			page.Keys, page.Next = page.Keys[:l.Limit], page.Keys[l.Limit-1]+pastPrefix
		}
		prefixes = page.Keys
	}
	var err error
	page.Rows, _, err = ts.get(ctx, t, rev, page.Keys)
	return page, err
}

func (ts *Tables) readFolders(ctx context.Context, t Table, rev string, prefixes []string) (folders [][]byte, commit []byte, _ error) {
	paths := make([]string, len(prefixes))
	for i, prefix := range prefixes {
		paths[i] = "/" + strings.Join(strings.Split(prefix, ""), "/")
	}
	return ts.read(ctx, t, rev, paths, git.Tree)
}
