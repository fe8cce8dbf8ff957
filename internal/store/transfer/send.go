// Package transfer copies all of a repository's objects as they are stored: the packs of Git's as files, and the
// others in batches. The sender walks, inflates and packs nothing.
//
// Invariants:
//   - A copy is of one whole set, so it has all that its objects refer to.
//   - The receiver checks each byte against a checksum that was computed when the sender stored it. A pack of Git's
//     may have been rewritten since its objects were pushed, so the receiver hashes those too. Damage is never copied.
//   - A file is known by its checksum. So a copy that was cut off goes on from any sender that has the same file.
package transfer

import (
	"encoding/hex"
	"io"

	"quorate/internal/git"
	"quorate/internal/git/pack"
	"quorate/internal/store/objects"
)

// partBytes of a file are sent at a time.
const partBytes = 256<<10 - 16

// fullBatch bounds the memory of a copy. The receiver syncs once for each batch.
var fullBatch = objects.Size{Objects: 1 << 14, Bytes: 4 << 20}

// Progress is what a receiver has of a copy that was cut off.
type Progress = []*Received

func (f *File) name() string { return hex.EncodeToString(f.Trailer) }

// Send sends a set, apart from what the receiver has. A part is valid only during the call of send.
func Send(set objects.Set, format git.Format, progress Progress, send func(*Part) error) error {
	batched := set.Where(objects.Pack.Thin).Size()
	manifest := &Manifest{BatchedObjects: batched.Objects, BatchedBytes: batched.Bytes}
	var rests []*io.SectionReader
	has := map[string]uint64{}
	for _, file := range progress {
		has[file.Name] = file.Bytes
	}
	for _, p := range set.Packs {
		if p.Thin() {
			continue
		}
		files, err := set.FilesOf(p)
		if err != nil {
			return err
		}
		listed := &Pack{Stored: p.StoredPack}
		for _, file := range files {
			f := &File{Ext: file.Ext, Trailer: file.Trailer, Bytes: uint64(file.Size())}
			f.From, has[f.name()] = min(has[f.name()], f.Bytes), f.Bytes // A set may have the same file twice.
			listed.Files, rests = append(listed.Files, f), append(rests, io.NewSectionReader(file, int64(f.From), int64(f.Bytes-f.From)))
		}
		manifest.Packs = append(manifest.Packs, listed)
	}
	if err := send(&Part{Manifest: manifest}); err != nil {
		return err
	}
	for _, rest := range rests {
		buffer := make([]byte, min(partBytes, rest.Size()))
		for left := rest.Size(); left > 0; left -= partBytes {
			data := buffer[:min(partBytes, left)]
			if n, err := rest.ReadAt(data, rest.Size()-left); n < len(data) {
				return set.Source(format).Explain(pack.AsDamage(err))
			}
			if err := send(&Part{Data: data}); err != nil {
				return err
			}
		}
	}
	if err := set.EachBatch(fullBatch, func(batch []byte) error { return send(&Part{Batch: batch}) }); err != nil {
		return err
	}
	return send(&Part{Last: true})
}
