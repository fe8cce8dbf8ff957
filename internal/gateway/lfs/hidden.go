package lfs

// A file that only references under hidden_from_fetch lead to is kept from readers, as those references' objects are.
// In its own repository that is worked out for each request. A fork has the rows but not the references, and its admin may push
// any pointer. So before a fork is made, such rows are marked as being for the parent alone.

import (
	"context"
	"maps"
	"slices"
	"strings"
	"sync"

	"quorate/internal/auth"
	"quorate/internal/gateway"
	"quorate/internal/gateway/flight"
	"quorate/internal/gateway/tables"
	"quorate/internal/git"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

const (
	// withheldKey is a row that exists while some rows may be marked. It is no file's id, as it is not hexadecimal.
	withheldKey = "withheld"
	// maxCachedSecrets bounds the ids that a gateway remembers, and the repositories. That is about 12 MB.
	maxCachedSecrets = 100_000
)

// secrets remembers the hidden files of some states.
type secrets struct {
	asking flight.Group[secretsOf, map[string]bool]

	mu    sync.Mutex
	known map[secretsOf]map[string]bool
	count int
}

// secretsOf has all that the answer depends on.
type secretsOf struct {
	repo, digest, hidden string
	// exact leaves out the files that visible references lead to as well, which takes a walk through the whole history.
	exact bool
}

func (c *Call) hides() bool { return len(c.meta.Settings.GetHiddenFromFetch()) > 0 }

// hiddenFiles returns the ids that hidden commits name, and if exact, that no others do. The caller must not change them.
func (s *Service) hiddenFiles(c *Call, exact bool) (map[string]bool, error) {
	hidden := c.meta.Settings.GetHiddenFromFetch()
	if len(hidden) == 0 {
		return nil, nil
	}
	cache, key := &s.secrets, secretsOf{c.Repo, string(c.digest), strings.Join(hidden, " "), exact}
	cache.mu.Lock()
	ids, known := cache.known[key]
	cache.mu.Unlock()
	if known {
		return ids, nil
	}
	return cache.asking.Share(c.Ctx, key, func(ctx context.Context) (map[string]bool, error) {
		ids, err := s.findHiddenFiles(ctx, key.repo, exact)
		cache.mu.Lock()
		defer cache.mu.Unlock()
		if cache.count += len(ids) + 1; cache.known == nil || cache.count > maxCachedSecrets {
			cache.known, cache.count = map[secretsOf]map[string]bool{}, len(ids)+1
		}
		if err == nil {
			cache.known[key] = ids
		}
		return ids, err
	})
}

// findHiddenFiles looks through the visible history only if the hidden commits name a file.
func (s *Service) findHiddenFiles(ctx context.Context, repo string, exact bool) (map[string]bool, error) {
	secret, visible := map[string]bool{}, s.pointers(repo, &pb.Browse{}, &pb.Browse_Pointers{})
	return secret, s.pointers(repo, &pb.Browse{}, &pb.Browse_Pointers{Hidden: true}).each(ctx, func(ids []string) (err error) {
		var shown map[string]bool
		if exact {
			shown, err = visible.among(ctx, ids)
		}
		for _, id := range ids {
			if !shown[id] {
				secret[id] = true
			}
		}
		return err
	})
}

// rowsFor returns those rows with some keys that the client may know of.
func (s *Service) rowsFor(c *Call, keys []string) (tables.Rows, error) {
	rows, err := s.Tables.Get(c.Ctx, c.table(protocol.LFSFilesRef), keys)
	if err != nil || c.token.Allows(c.Route.Name, auth.Admin) || !slices.ContainsFunc(keys, func(key string) bool { return isID(key) && rows[key] != nil }) {
		return rows, err
	}
	return rows, s.removeHidden(c, rows)
}

// removeHidden has the visible history read only for a file that a hidden commit names, as that can take minutes after each write.
func (s *Service) removeHidden(c *Call, rows tables.Rows) error {
	suspects, err := s.hiddenFiles(c, false)
	if err != nil || !slices.ContainsFunc(slices.Collect(maps.Keys(rows)), func(id string) bool { return suspects[id] }) {
		return err
	}
	secret, err := s.hiddenFiles(c, true)
	maps.DeleteFunc(rows, func(id string, _ []byte) bool { return secret[id] })
	return err
}

// Withhold reports whether a fork of a state may start with a commit of its table. If not, it readies the table for the next try.
// Only that commit counts: a fork that is being made beside this one may have readied the table since it was listed.
func (s *Service) Withhold(ctx context.Context, route gateway.Route, state *pb.State, table []byte) (ready bool, _ error) {
	if s.Level() < protocol.Level14 { // Release 0.8.0 would serve a marked row, and would drop the mark as it pruned.
		return true, nil
	}
	c := &Call{Ctx: ctx, Repo: route.Stored, Route: route, meta: state.Meta, digest: state.Digest}
	secret, err := s.hiddenFiles(c, true)
	if err != nil {
		return false, err
	}
	if _, ready, err = s.checkWithheld(c, table, secret); ready || err != nil {
		return ready, err
	}
	note, ready, err := s.checkWithheld(c, nil, secret)
	if ready || err != nil {
		return false, err
	}
	t := c.upkeep()
	setNote := func(text string) error {
		return s.Tables.Update(ctx, t, []string{withheldKey}, func(rows tables.Rows) (tables.Rows, error) {
			if string(rows[withheldKey]) == note { // Another fork has finished, and must not be sent round again.
				return nil, nil
			}
			return tables.Rows{withheldKey: []byte(text)}, nil
		})
	}
	if err := setNote(protocol.LFSPayer(c.Repo)); err != nil { // Whoever finds this after a crash goes through the rows again.
		return false, err
	}
	err = s.eachPage(ctx, t, git.Format(c.meta.Format), func(ids []string, _ tables.Rows) error {
		return s.Tables.Update(ctx, t, ids, func(rows tables.Rows) (tables.Rows, error) { return withheld(rows, ids, c.Repo, secret) })
	})
	if err == nil {
		err = setNote(note)
	}
	return false, err
}

// checkWithheld reports whether exactly the secret rows are marked in a commit of the table, and returns the note that says so.
// That has the keeper, as a fork inherits it, and a sum of the ids, so that most forks need not read the other rows.
func (s *Service) checkWithheld(c *Call, commit []byte, secret map[string]bool) (note string, marked bool, _ error) {
	t := c.upkeep()
	noted, err := s.Tables.GetAt(c.Ctx, t, commit, []string{withheldKey})
	if err != nil {
		return "", false, err
	}
	marked = true
	var had []string // A hidden file may yet be uploaded, and its row must then be marked too.
	for ids := range slices.Chunk(slices.Sorted(maps.Keys(secret)), tables.MaxKeys) {
		rows, err := s.Tables.GetAt(c.Ctx, t, commit, ids)
		if err != nil {
			return "", false, err
		}
		for _, id := range ids {
			if f, found, _ := fileIn(rows, id, c.Repo); found {
				had, marked = append(had, id), marked && f.OnlyFor != ""
			}
		}
	}
	own, last := protocol.LFSPayer(c.Repo), string(noted[withheldKey])
	note = own + " " + protocol.LFSPayer(strings.Join(had, ""))
	return note, marked && last == note || len(had) == 0 && !strings.HasPrefix(last, own), nil
}

// withheld returns the rows that change if exactly the secret ones are marked.
func withheld(rows tables.Rows, ids []string, repo string, secret map[string]bool) (tables.Rows, error) {
	changed := tables.Rows{}
	for _, id := range ids {
		f, found, err := fileIn(rows, id, repo)
		if err != nil {
			return nil, err
		} else if !found || (f.OnlyFor != "") == secret[id] {
			continue
		}
		if f.OnlyFor = ""; secret[id] {
			f.OnlyFor = protocol.LFSPayer(repo)
		}
		changed[id] = encodeRow(f)
	}
	return changed, nil
}
