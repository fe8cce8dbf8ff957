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
type secretsOf struct{ repo, digest, hidden string }

// hiddenFiles returns the ids that only hidden references lead to. The caller must not change them.
func (s *Service) hiddenFiles(c *Call) (map[string]bool, error) {
	hidden := c.meta.Settings.GetHiddenFromFetch()
	if len(hidden) == 0 {
		return nil, nil
	}
	cache, key := &s.secrets, secretsOf{c.Repo, string(c.digest), strings.Join(hidden, " ")}
	cache.mu.Lock()
	ids, known := cache.known[key]
	cache.mu.Unlock()
	if known {
		return ids, nil
	}
	return cache.asking.Share(c.Ctx, key, func(ctx context.Context) (map[string]bool, error) {
		ids, err := s.findHiddenFiles(ctx, key.repo)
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
func (s *Service) findHiddenFiles(ctx context.Context, repo string) (map[string]bool, error) {
	secret, visible := map[string]bool{}, s.pointers(repo, &pb.Browse{}, &pb.Browse_Pointers{})
	return secret, s.pointers(repo, &pb.Browse{}, &pb.Browse_Pointers{Hidden: true}).each(ctx, func(ids []string) error {
		shown, err := visible.among(ctx, ids)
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
	secret, err := s.hiddenFiles(c)
	maps.DeleteFunc(rows, func(id string, _ []byte) bool { return secret[id] })
	return rows, err
}

// Withhold readies the table of a repository that is about to be forked, as of a state. It reports whether it has changed a row.
func (s *Service) Withhold(ctx context.Context, route gateway.Route, state *pb.State) (changed bool, _ error) {
	if s.Level() < protocol.Level14 { // Release 0.8.0 would serve a marked row, and would drop the mark as it pruned.
		return false, nil
	}
	c := &Call{Ctx: ctx, Repo: route.Stored, Route: route, meta: state.Meta, digest: state.Digest}
	t := c.upkeep()
	secret, err := s.hiddenFiles(c)
	if err != nil {
		return false, err
	}
	noted, err := s.Tables.Get(ctx, t, []string{withheldKey})
	if err != nil {
		return false, err
	}
	var had []string // A hidden file may yet be uploaded, and its row must then be marked too.
	for ids := range slices.Chunk(slices.Sorted(maps.Keys(secret)), tables.MaxKeys) {
		rows, err := s.Tables.Get(ctx, t, ids)
		if err != nil {
			return false, err
		}
		for _, id := range ids {
			if _, found, _ := fileIn(rows, id, c.Repo); found {
				had = append(had, id)
			}
		}
	}
	// The note has the keeper, as a fork inherits it, and a sum of the ids, so that most forks need no more than this.
	own := protocol.LFSPayer(c.Repo)
	note := []byte(own + " " + protocol.LFSPayer(strings.Join(had, "")))
	if last := string(noted[withheldKey]); last == string(note) || len(had) == 0 && !strings.HasPrefix(last, own) {
		return false, nil
	}
	setNote := func(text []byte) error {
		return s.Tables.Update(ctx, t, []string{withheldKey}, func(tables.Rows) (tables.Rows, error) { return tables.Rows{withheldKey: text}, nil })
	}
	if err := setNote([]byte(own)); err != nil { // Whoever finds this after a crash goes through the rows again.
		return false, err
	}
	err = s.eachPage(ctx, t, git.Format(c.meta.Format), func(ids []string, _ tables.Rows) error {
		return s.Tables.Update(ctx, t, ids, func(rows tables.Rows) (tables.Rows, error) { return withheld(rows, ids, c.Repo, secret) })
	})
	if err == nil {
		err = setNote(note)
	}
	return true, err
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
