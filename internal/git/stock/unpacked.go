package stock

import (
	"bytes"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strconv"
)

// maxUnpacked keeps an Unpacked under some megabytes.
const maxUnpacked = 200_000

// Unpacked is the entries of packs that some runs of Git have unpacked, from GIT_TRACE_PACK_ACCESS.
// That leaves out the bases of deltas, and an entry that Git has streamed or of which it has read only the kind and size.
type Unpacked struct {
	// offsets is by a pack's file name. A nil set stands for too many to keep.
	offsets map[string]map[int]struct{}
	count   int
	partial []byte
}

// In returns the offsets in the pack of that file name, unless they were too many.
func (u *Unpacked) In(pack string) (offsets []int, known bool) {
	set, used := u.offsets[pack]
	return slices.Sorted(maps.Keys(set)), set != nil || !used
}

// Write takes lines that end with a pack's path, a space and an offset.
func (u *Unpacked) Write(p []byte) (int, error) {
	u.partial = append(u.partial, p...)
	for rest := u.partial; ; {
		line, after, whole := bytes.Cut(rest, []byte("\n"))
		if !whole {
			u.partial = append(u.partial[:0], rest...)
			return len(p), nil
		}
		space := bytes.LastIndexByte(line, ' ')
		offset, err := strconv.Atoi(string(line[space+1:]))
		if err != nil || space < 0 {
			return 0, fmt.Errorf("git traced %.200q", line)
		}
		u.add(filepath.Base(string(line[:space])), offset)
		rest = after
	}
}

func (u *Unpacked) add(pack string, offset int) {
	if u.offsets == nil {
		u.offsets = map[string]map[int]struct{}{}
	}
	set, used := u.offsets[pack]
	if _, has := set[offset]; has {
		return
	}
	if u.count++; u.count > maxUnpacked {
		u.offsets[pack] = nil
	} else if used {
		set[offset] = struct{}{}
	} else {
		u.offsets[pack] = map[int]struct{}{offset: {}}
	}
}
