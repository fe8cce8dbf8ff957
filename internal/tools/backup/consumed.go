package backup

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"slices"
	"strings"

	"quorate/internal/api/types"
	"quorate/internal/base/bucket"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

const landingsSuffix = ".landings"

// landingsFile has the rows that landings added between two runs. Each line is one page of them, as a JSON array.
type landingsFile struct {
	stored
	// Count and Digest stand for its rows together with those of the files before it.
	Count  uint64 `json:"count"`
	Digest []byte `json:"digest"`
}

func (l landingsFile) completes(page types.LandingsPage) bool {
	return l.Count == page.Count && bytes.Equal(l.Digest, page.Digest)
}

// tally returns an empty page, which says what rows the repository has.
func (r remote) tally(ctx context.Context) (types.LandingsPage, error) {
	return r.Client.ListLandings(ctx, r.name, types.ListLandingsParams{From: math.MaxInt64})
}

// saveLandings returns files that have all of the repository's rows. It builds on earlier ones where it can.
func (r remote) saveLandings(ctx context.Context, f folder, earlier []landingsFile) ([]landingsFile, error) {
	goal, err := r.tally(ctx)
	if err != nil || goal.Count == 0 {
		return nil, err
	}
	var last landingsFile
	if len(earlier) > 0 {
		last = earlier[len(earlier)-1]
	}
	if last.completes(goal) {
		return earlier, nil
	}
	if len(earlier) < maxChain {
		if last, err = r.putLandings(ctx, f, last, goal.Count); err != nil || last.completes(goal) {
			return append(slices.Clip(earlier), last), err
		}
	}
	if len(earlier) == 0 {
		return nil, errLandingsReplaced
	}
	return r.saveLandings(ctx, f, nil)
}

var errLandingsReplaced = fmt.Errorf("what it remembers of landings was replaced meanwhile: %w", errTransient)

// putLandings writes the file that takes the rows from those of last to a count.
func (r remote) putLandings(ctx context.Context, f folder, last landingsFile, count uint64) (landingsFile, error) {
	tally := &pb.Tally{Count: last.Count, Digest: last.Digest}
	written, err := f.putLines(count, landingsSuffix, func(lines *json.Encoder) error {
		for tally.Count < count {
			page, err := r.Client.ListLandings(ctx, r.name, types.ListLandingsParams{From: tally.Count})
			if err != nil {
				return err
			}
			if len(page.Rows) == 0 {
				return errLandingsReplaced
			}
			page.Rows = page.Rows[:min(uint64(len(page.Rows)), count-tally.Count)]
			rows, err := types.DecodeLandings(page.Rows)
			if err := errors.Join(err, lines.Encode(page.Rows)); err != nil {
				return err
			}
			tally = protocol.AddToTally(tally, rows)
		}
		return nil
	})
	return landingsFile{stored: written, Count: tally.Count, Digest: tally.Digest}, err
}

// putLines adds a file of JSON values, whose name starts with a number.
func (f folder) putLines(number uint64, suffix string, write func(*json.Encoder) error) (s stored, _ error) {
	err := f.put(func(file io.Writer) (string, error) {
		sum, size := sha256.New(), newCounter()
		err := write(json.NewEncoder(io.MultiWriter(file, sum, size)))
		s = stored{Bytes: size.Load(), SHA256: hex.EncodeToString(sum.Sum(nil))}
		s.File = fmt.Sprintf("%d-%s-%.8s%s", number, unique(), s.SHA256, suffix)
		return s.File, err
	})
	return s, err
}

// removeStrayLandings deletes the files of rows and of Rewinds that no manifest names. Unlike a bundle, such a file is no state's only copy.
func (f folder) removeStrayLandings(repo string, manifests map[string]manifest) error {
	entries, err := f.list(repo + repoSuffix)
	named := namedBy(manifests)
	for _, entry := range entries {
		if name := entry.Name; (strings.HasSuffix(name, landingsSuffix) || strings.HasSuffix(name, rewindsSuffix)) && !named[name] {
			err = errors.Join(err, f.remove(name))
		}
	}
	return err
}

// lackedLandings returns m with only the files of which the repository, which there describes, may lack a row.
// If it has exactly the rows of an earlier backup, as a standby does, those are the later files.
func (r remote) lackedLandings(ctx context.Context, f folder, m manifest, there types.Description) (manifest, error) {
	if len(m.Landings) == 0 {
		return manifest{}, nil
	}
	if there.Generation == 0 || !there.Deleted.IsZero() {
		return m, nil
	}
	present, err := r.tally(ctx)
	if err != nil {
		return manifest{}, err
	}
	m.Landings = m.Landings[1+slices.IndexFunc(m.Landings, func(l landingsFile) bool { return l.completes(present) }):]
	err = f.eachPage(m, func(rows [][]byte) error {
		found, err := r.Client.AddLandings(ctx, r.name, types.AddLandingsRequest{Rows: rows, DryRun: true})
		if found.Added > 0 {
			return errLacksRow
		}
		return err
	})
	if errors.Is(err, errLacksRow) {
		return m, nil
	}
	return manifest{}, err
}

var errLacksRow = errors.New("the repository lacks a row")

// addLandings gives the repository the rows in m's files.
func (r remote) addLandings(ctx context.Context, f folder, m manifest) error {
	return f.eachPage(m, func(rows [][]byte) error { return r.addRows(ctx, rows) })
}

// addLeftOut is addLandings for the commits that were left out. No branch shows those, so they must take effect together with the references.
func (r remote) addLeftOut(ctx context.Context, f folder, m manifest) error {
	return f.eachPage(m, func(page [][]byte) error {
		rows, err := types.DecodeLandings(page)
		var leftOut [][]byte
		for i, row := range rows {
			if row.LeftOut {
				leftOut = append(leftOut, page[i])
			}
		}
		if len(leftOut) == 0 {
			return err
		}
		return r.addRows(ctx, leftOut)
	})
}

func (r remote) addRows(ctx context.Context, rows [][]byte) error {
	_, err := r.Client.AddLandings(ctx, r.name, types.AddLandingsRequest{Rows: rows}, r.sameGeneration())
	return err
}

// eachPage calls each for the pages of m's files of rows.
func (f folder) eachPage(m manifest, each func(rows [][]byte) error) (err error) {
	for i := 0; i < len(m.Landings) && err == nil; i++ {
		err = f.readLandings(m.Name, m.Landings[i], each)
	}
	return err
}

// readLandings checks a file of rows, and then calls each for its pages.
func (f folder) readLandings(repo string, l landingsFile, each func(rows [][]byte) error) error {
	file, err := f.download(repo, l.stored)
	if err != nil {
		return err
	}
	defer file.Close()
	for lines := json.NewDecoder(io.NewSectionReader(file, 0, l.Bytes)); err == nil && lines.More(); {
		var rows [][]byte
		if err = lines.Decode(&rows); err == nil {
			err = each(rows)
		}
	}
	return err
}

// download returns a file that matches its checksum.
func (f folder) download(repo string, s stored) (*os.File, error) {
	file, err := bucket.Download(f.ctx, f, fileOf(repo, s.File))
	if err != nil {
		return nil, err
	}
	if err := s.check(repo, file); err != nil {
		file.Close()
		return nil, err
	}
	return file, nil
}
