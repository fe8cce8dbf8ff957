package store

import (
	"slices"
	"strings"

	"quorate/internal/base/loop"
	pb "quorate/internal/protocol/pb"
	"quorate/internal/store/db"
	"quorate/internal/store/refs"
)

// Row implements replica.Store. Its State is never nil.
func (s *Store) Row(repo string) (*pb.Row, error) {
	// If it is not in memory, the database is up to date.
	if st := s.peek(repo); st != nil {
		return st.row, nil
	}
	stored, _, err := s.loadRow(repo)
	if err != nil {
		return nil, err
	}
	return stored.Row, nil
}

// Head returns the branch that HEAD points to in a repository with that row. It loads nothing, so a listing evicts nothing.
func (s *Store) Head(repo string, row *pb.Row) (string, error) {
	if st := s.peek(repo); st != nil {
		return st.headBranch()
	}
	stored := repoState{row: row, tables: refs.Tables{Refs: refs.Stored(s.db, s.contentsOf(repo))}}
	return stored.headBranch()
}

// scanRows reads the rows under a prefix as the database has them.
func (s *Store) scanRows(prefix []byte, each func(name string, row *pb.Row)) error {
	nameAt := len(db.GroupKey(db.RowKeys, 0))
	return s.db.Between(prefix, db.PrefixEnd(prefix), func(key, value []byte) error {
		stored := db.StoredRow{Row: emptyRow()}
		err := s.db.Decode(value, &stored)
		if err == nil {
			each(string(key[nameAt:]), stored.Row)
		}
		return err
	})
}

// List implements replica.Store.
func (s *Store) List(group uint32) ([]*pb.Summary, error) {
	loop.Detach()
	unapplied, err := s.log.Unapplied()
	if err != nil {
		return nil, err
	}
	var summaries []*pb.Summary
	prefix := s.rowsAround(group)
	err = s.db.Between(prefix, db.PrefixEnd(prefix), func(key, value []byte) error {
		defer loop.GiveWay()
		name := string(key[len(prefix):])
		if s.group(name) != group {
			return nil
		}
		summary, err := db.ReadSummary(name, value)
		if err != nil {
			return s.db.Damaged(err)
		}
		summaries = append(summaries, summary)
		return nil
	})
	if err != nil {
		return nil, err
	}
	for _, name := range unapplied {
		if s.group(name) != group {
			continue
		}
		row, err := s.Row(name)
		if err != nil {
			return nil, err
		}
		if row.State.Position == 0 {
			continue
		}
		i, found := slices.BinarySearchFunc(summaries, name, func(s *pb.Summary, name string) int { return strings.Compare(s.Repo, name) })
		if !found {
			summaries = slices.Insert(summaries, i, nil)
		}
		summaries[i] = db.SummaryOf(name, row)
	}
	return summaries, nil
}

// Repos calls each, in order of name and until it returns false, for the rows
// whose names start with prefix and come after another. It leaves out a
// repository of which nothing is durable yet.
func (s *Store) Repos(prefix, after string, each func(name string, row *pb.Row) bool) error {
	if err := s.log.CatchUp(); err != nil {
		return err
	}
	return s.reposWith(nil, prefix, after, each)
}

// LatestRepos is Repos, and leaves out none. A replica that catches up has published a repository before any of it is durable.
func (s *Store) LatestRepos(prefix, after string, each func(name string, row *pb.Row) bool) error {
	unapplied, err := s.log.Unapplied()
	if err != nil {
		return err
	}
	unapplied = slices.DeleteFunc(unapplied, func(name string) bool { return name <= after || !strings.HasPrefix(name, prefix) })
	slices.Sort(unapplied)
	return s.reposWith(slices.Compact(unapplied), prefix, after, each)
}

// reposWith merges sorted names with those of the database.
func (s *Store) reposWith(extra []string, prefix, after string, each func(name string, row *pb.Row) bool) (err error) {
	lower, upper := db.NamedKey(db.NameKeys, max(prefix, after+"\x00")), db.PrefixEnd(db.NamedKey(db.NameKeys, prefix))
	if slices.Compare(lower, upper) >= 0 {
		return nil
	}
	more := true
	visit := func(name string) {
		if more {
			var row *pb.Row
			row, err = s.Row(name)
			more = err == nil && each(name, row)
		}
	}
	scanErr := s.db.Between(lower, upper, func(key, _ []byte) error {
		name := string(key[1:])
		for ; len(extra) > 0 && extra[0] <= name; extra = extra[1:] {
			if extra[0] != name {
				visit(extra[0])
			}
		}
		if visit(name); !more {
			return db.ErrStop
		}
		return nil
	})
	if scanErr != nil {
		return scanErr
	}
	for _, name := range extra {
		visit(name)
	}
	return err
}
