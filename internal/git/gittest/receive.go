package gittest

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"

	"github.com/stretchr/testify/require"

	"quorate/internal/git"
	"quorate/internal/git/pack"
)

// This file is the tests' reader of the packs that Quorate writes. It requires what some clients need and stock Git mostly
// does without: a base that is in the pack comes before its deltas, and a reader who asked for ofs-delta has it named by offset.

// Receive takes in a pack, which may be thin. Offsets says whether its reader asked for ofs-delta.
func (r *Repo) Receive(data []byte, offsets bool, indexPackFlags ...string) {
	r.t.Helper()
	require.Empty(r.t, r.RequireBasesFirst(data, offsets), "bytes after the pack")
	r.Pipe(data, append([]string{"index-pack", "--stdin"}, indexPackFlags...)...)
}

// Fetching is Git for a command that fetches or clones into this repository. It checks each pack as Receive does.
func (r *Repo) Fetching(args ...string) {
	r.t.Helper()
	traced, path := *r, filepath.Join(r.t.TempDir(), "packs")
	traced.Env = append(slices.Clip(r.Env), "GIT_TRACE_PACKFILE="+path)
	traced.Git(args...)
	packs, err := os.ReadFile(path)
	if !errors.Is(err, os.ErrNotExist) { // There may have been nothing to fetch.
		require.NoError(r.t, errors.Join(err, os.Remove(path)))
	}
	for len(packs) > 0 {
		packs = r.RequireBasesFirst(packs, true)
	}
}

// RequireBasesFirst checks the pack with which data begins, and returns what follows it. The repository has any bases that the pack lacks.
func (r *Repo) RequireBasesFirst(data []byte, offsets bool) (rest []byte) {
	r.t.Helper()
	count, err := pack.ParseHeader(data, r.Format)
	require.NoError(r.t, err)
	end, firstNamed := pack.HeaderBytes, map[git.ID]int{}
	for range count {
		entry, err := pack.ParseEntry(data, end, r.Format) // It refuses an offset that does not point back.
		require.NoError(r.t, err)
		if !entry.BaseID.IsZero() && firstNamed[entry.BaseID] == 0 {
			firstNamed[entry.BaseID] = end
		}
		length, err := pack.InflateTo(io.Discard, entry.Size, data[entry.Start:])
		require.NoError(r.t, err)
		end = entry.Start + length
	}
	data, rest = data[:end+r.Format.Size()], data[end+r.Format.Size():]
	if len(firstNamed) == 0 {
		return rest
	}
	for id, at := range r.offsetsIn(data) {
		if delta := firstNamed[id]; delta != 0 && at < end {
			require.Less(r.t, at, delta, "a delta comes before its base %s", id)
			require.False(r.t, offsets, "a delta names its base %s by id, though that is in the pack", id)
		}
	}
	return rest
}

// offsetsIn returns where each object of a pack first is, once Git has appended the bases that it lacks.
func (r *Repo) offsetsIn(data []byte) map[git.ID]int {
	r.t.Helper()
	dir := r.t.TempDir()
	defer os.RemoveAll(dir)
	r.Pipe(data, "index-pack", "--stdin", "--fix-thin", filepath.Join(dir, "whole.pack"))
	index, err := os.ReadFile(filepath.Join(dir, "whole.idx"))
	require.NoError(r.t, err)
	offsets := map[git.ID]int{}
	for line := range bytes.Lines(r.Pipe(index, "show-index", "--object-format="+r.Format.String())) {
		var at int
		var name []byte
		_, err := fmt.Sscan(string(line), &at, &name)
		id, ok := r.Format.ParseID(name)
		require.True(r.t, ok && err == nil, "%s", line)
		if first, twice := offsets[id]; !twice || at < first {
			offsets[id] = at
		}
	}
	return offsets
}
