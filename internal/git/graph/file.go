package graph

import (
	"bytes"
	"encoding/binary"
	"errors"
	"sort"

	"github.com/twmb/murmur3"

	"quorate/internal/git"
)

// The layout is that of gitformat-commit-graph(5).
const (
	fileHeaderBytes  = 8
	chunkRowBytes    = 12
	fanoutBytes      = 256 * 4
	bloomHeaderBytes = 12
)

var errFile = errors.New("malformed commit-graph")

// file is Git's commit-graph, read in place. The zero value has no commits.
type file struct {
	count, idSize               uint32
	fanout, ids, commits, edges []byte
	// bloomEnds and bloom hold each commit's filter of changed paths, if there are any.
	bloomEnds, bloom          []byte
	bloomVersion, bloomHashes uint32
}

func word(table []byte, i uint32) uint32 { return binary.BigEndian.Uint32(table[4*int(i):]) }

// parseFile trusts the rows of a file whose checksum holds, as the node's own Git wrote it.
func parseFile(data []byte, format git.Format) (file, error) {
	end := len(data) - format.Size()
	if end < fileHeaderBytes || !bytes.HasPrefix(data, []byte("CGPH\x01")) || data[7] != 0 {
		return file{}, errFile
	}
	sum := format.Checksum()
	sum.Write(data[:end])
	if !bytes.Equal(sum.Sum(nil), data[end:]) || fileHeaderBytes+(int(data[6])+1)*chunkRowBytes > end {
		return file{}, errFile
	}
	chunks := map[string][]byte{}
	for i := range int(data[6]) {
		row := data[fileHeaderBytes+i*chunkRowBytes:]
		from, to := binary.BigEndian.Uint64(row[4:]), binary.BigEndian.Uint64(row[4+chunkRowBytes:])
		if from > to || to > uint64(end) {
			return file{}, errFile
		}
		chunks[string(row[:4])] = data[from:to]
	}
	f := file{idSize: uint32(format.Size()), fanout: chunks["OIDF"], ids: chunks["OIDL"], commits: chunks["CDAT"], edges: chunks["EDGE"]}
	f.count = uint32(len(f.ids) / format.Size())
	if len(f.fanout) != fanoutBytes || word(f.fanout, 255) != f.count || len(f.commits) != int(f.count)*f.rowBytes() {
		return file{}, errFile
	}
	if ends, bloom := chunks["BIDX"], chunks["BDAT"]; len(ends) == 4*int(f.count) && len(bloom) >= bloomHeaderBytes {
		f.bloomEnds, f.bloom, f.bloomVersion, f.bloomHashes = ends, bloom[bloomHeaderBytes:], word(bloom, 0), word(bloom, 1)
	}
	return f, nil
}

func (f *file) rowBytes() int { return int(f.idSize) + fieldsBytes }

func (f *file) id(c Commit) []byte { return f.ids[int(c)*int(f.idSize):][:f.idSize] }

func (f *file) row(c Commit) row { return f.commits[int(c)*f.rowBytes():][:f.rowBytes()] }

func (f *file) find(id git.ID) (Commit, bool) {
	raw := id.Bytes()
	if f.count == 0 || len(raw) != int(f.idSize) {
		return 0, false
	}
	var low uint32
	if raw[0] > 0 {
		low = word(f.fanout, uint32(raw[0])-1)
	}
	at, found := sort.Find(int(word(f.fanout, uint32(raw[0]))-low), func(i int) int { return bytes.Compare(raw, f.id(Commit(low)+Commit(i))) })
	return Commit(low) + Commit(at), found
}

// Path is a path as the filters of changed paths know it.
type Path struct {
	hash, step uint32
	ascii      bool
}

// NewPath hashes a path that is not empty and has no slash at either end.
func NewPath(path []byte) Path {
	ascii := !bytes.ContainsFunc(path, func(c rune) bool { return c >= 0x80 })
	return Path{hash: murmur3.SeedSum32(0x293ae76f, path), step: murmur3.SeedSum32(0x7e646e2c, path), ascii: ascii}
}

func (f *file) mayChange(c Commit, p Path) bool {
	// Version 1 hashes other bytes in a way that depends on the machine that wrote it.
	if f.bloomVersion != 2 && (f.bloomVersion != 1 || !p.ascii) {
		return true
	}
	var start uint32
	if c > 0 {
		start = word(f.bloomEnds, uint32(c)-1)
	}
	filter := f.bloom[start:word(f.bloomEnds, uint32(c))]
	if len(filter) == 0 { // None was computed.
		return true
	}
	for i := range f.bloomHashes {
		bit := (p.hash + i*p.step) % uint32(8*len(filter))
		if filter[bit/8]&(1<<(bit%8)) == 0 {
			return false
		}
	}
	return true
}
