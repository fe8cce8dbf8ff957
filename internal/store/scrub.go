package store

import (
	"errors"
	"strconv"
	"time"

	pb "quorate/internal/consensus/protocol/pb"
	"quorate/internal/store/db"
)

// scrubRest is how many times the length of a visit the scrub rests, at least.
const scrubRest = 20

// scrubLoop visits every repository in turn. Its place is stored, so that restarts starve none.
func (s *Store) scrubLoop() {
	var place db.StoredScrub
	if _, err := s.db.Get([]byte{db.ScrubKey}, &place); err != nil {
		return
	}
	var took time.Duration
	for {
		// A pause is short enough to notice that the node has filled up.
		began := time.Now()
		for pause := time.Nanosecond; pause > 0; {
			if s.sleep(min(pause, 10*time.Second)) != nil {
				return
			}
			pause = max(s.options.ScrubEvery/time.Duration(1+s.existing.Load()), scrubRest*took, 10*time.Millisecond) - time.Since(began)
		}
		if s.yield(10*maxYield) != nil {
			return
		}
		took = s.run("scrub", "", func() error { return s.scrubNext(&place) })
	}
}

func (s *Store) scrubNext(place *db.StoredScrub) error {
	next := ""
	err := s.Repos("", place.After, func(name string, _ *pb.Row) bool {
		next = name
		return false
	})
	if err != nil {
		return err
	}
	if place.After = next; next == "" {
		return s.expireQuarantine(time.Now().Add(-s.options.History))
	}
	s.run("visit", next, func() error { return s.scrub(next) })
	b := s.db.NewBatch()
	defer b.Close()
	b.Put([]byte{db.ScrubKey}, place)
	_, err = s.log.Append("", b.Bytes())
	return err
}

// scrub checks one repository, and does whatever housekeeping an idle one misses.
func (s *Store) scrub(name string) error {
	if err := errors.Join(s.trim(name), s.sweep(name)); err != nil {
		return err
	}
	v, err := s.Read(name)
	if err != nil {
		return err
	}
	defer v.Close()
	if v.h.row.Diverged {
		return nil
	}
	if err := v.Verify(s.ctx); err != nil {
		return err
	}
	garbage, err := s.hasGarbage(name)
	if garbage {
		s.keeper.garbage.Store(name, true)
		s.keeper.repacks.add(name)
	}
	return err
}

// hasGarbage reports whether a repack would leave any object out.
func (s *Store) hasGarbage(name string) (bool, error) {
	v, err := s.Read(name)
	if err != nil {
		return false, err
	}
	defer v.Close()
	stored, _ := v.h.size()
	if abandoned := len(v.h.packsOn(v.h.storageId())) < len(v.h.packs); abandoned || stored == 0 {
		return abandoned, nil
	}
	dir, err := v.GitDir()
	if err != nil {
		return false, err
	}
	defer dir.Close()
	output, err := v.walk(s.ctx, dir, "rev-list", "--objects", "--count", "--all", "--stdin")
	if err != nil {
		return false, err
	}
	needed, err := strconv.ParseUint(output, 10, 64)
	return err == nil && needed < stored, err
}
