package handlers

// An alias may be in another group than its repository, so a reopening can lose it alone. No node can tell, as each has only one of the two.
// The first status after a reopening therefore lists every repository once. Later ones read again only those that it found.

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"quorate/internal/api/types"
	"quorate/internal/base/report"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
	"quorate/internal/services/inspect"
)

const (
	// A status waits namesWait for the search, and for its own reads.
	namesWait = 2 * time.Second
	// For so long after a reopening, a status is not healthy until the search has ended. Later a gateway's restart is no cause for alarm.
	reopenedLately = 24 * time.Hour
	// maxLostNames bounds what a search keeps. One that stops there, or fails, is repeated for the next status.
	maxLostNames = 100
)

// nameSearch is a gateway's last search for repositories whose names, present or former, no longer lead to them.
type nameSearch struct {
	// era stands for the reopenings that it covers.
	era  uint64
	done chan struct{}
	// whole is set before done is closed.
	whole bool
}

// nameSearches is safe for concurrent use.
type nameSearches struct {
	mu   sync.Mutex
	last *nameSearch
	// found has the stored names from the last that has ended.
	found []string
}

func (n *nameSearches) lastFound() []string {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.found
}

func (n *nameSearch) ended() bool {
	select {
	case <-n.done:
		return true
	default:
		return false
	}
}

// reopenings returns a number that changes with each, and the time of the last. It is zero if there has been none.
func (s *Server) reopenings() (era uint64, last time.Time) {
	for group := range s.Map.Groups() {
		config := s.Map.Config(group)
		era += protocol.ReopeningID(config)
		for _, ms := range config.GetReopening().GetTimesMs() {
			last = time.UnixMilli(max(ms, last.UnixMilli()))
		}
	}
	return era, last
}

// addLostNames is only for the primary. A follower may lack an alias by right, and copies any other again.
func (s *Server) addLostNames(ctx context.Context, status *types.Status) {
	era, reopened := s.reopenings()
	if era == 0 || !s.Region.Leads() {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, namesWait)
	defer cancel()
	lost, whole := s.lostNames(ctx, era)
	problem := types.Problem{Runbook: types.RunbookCopiesGone}
	switch {
	case len(lost) > 0:
		problem.What = "repositories whose names were lost in a reopening, so that clients cannot find them: " + report.Few(lost)
		problem.Do = "Run `quorate repo rename STORED NAME` for each, with its present name, or any other if another repository has taken that."
	case !whole && status.Healthy && time.Since(reopened) < reopenedLately:
		problem.What, problem.Do = "the gateway is still checking whether a reopening has lost any repository's name", "Wait."
	default:
		return
	}
	status.Healthy, status.Problems = false, append(status.Problems, problem)
}

// lostNames describes those that it can confirm before ctx ends. Whole says that there are no others.
func (s *Server) lostNames(ctx context.Context, era uint64) (lost []string, whole bool) {
	search := s.searchNames(era)
	select {
	case <-search.done:
	case <-time.After(namesWait / 2): // The rest is for the reads.
	}
	whole = search.ended() && search.whole && search.era == era
	for _, stored := range s.searches.lastFound() {
		names, err := s.lostNamesOf(ctx, stored)
		if lost = append(lost, names...); err != nil {
			return lost, false
		}
	}
	return lost, whole
}

// searchNames returns the search that is under way or covers an era, and begins one if there is none.
func (s *Server) searchNames(era uint64) *nameSearch {
	s.searches.mu.Lock()
	defer s.searches.mu.Unlock()
	if last := s.searches.last; last != nil && (!last.ended() || last.whole && last.era == era) {
		return last
	}
	search := &nameSearch{era: era, done: make(chan struct{})}
	s.searches.last = search
	go func() {
		defer close(search.done)
		found, whole := s.findLostNames(context.Background())
		s.searches.mu.Lock()
		defer s.searches.mu.Unlock()
		s.searches.found, search.whole = found, whole
	}()
	return search
}

func (s *Server) mayHaveLostAlias(name string) bool {
	return protocol.ReopeningID(s.Map.Config(s.Map.Group(name))) != 0
}

func (s *Server) findLostNames(ctx context.Context) (found []string, whole bool) {
	for listing := (inspect.Listing{Limit: types.MaxRepoPage}); len(found) < maxLostNames; {
		var renamed []string
		next, err := s.listPage(ctx, listing, func(stored string, state *pb.State) {
			if slices.ContainsFunc(protocol.AliasNames(state.Meta), s.mayHaveLostAlias) {
				renamed = append(renamed, stored)
			}
		})
		for i := 0; i < len(renamed) && err == nil; i++ {
			var names []string
			if names, err = s.lostNamesOf(ctx, renamed[i]); len(names) > 0 {
				found = append(found, renamed[i])
			}
		}
		if listing.After = next; err != nil || next == "" && listing.Deleted {
			return found, err == nil
		}
		listing.Deleted = listing.Deleted || next == "" // Those keep their names too.
	}
	return found, false
}

// lostNamesOf describes each name of a repository that does not lead to it. A rename writes the alias first, so the row is read first.
func (s *Server) lostNamesOf(ctx context.Context, stored string) (lost []string, _ error) {
	state, _, err := s.state(ctx, stored)
	if err != nil {
		return nil, err
	}
	present, where := protocol.PresentName(stored, state.GetMeta()), "stored as "+stored
	if !protocol.Exists(state) {
		where = "deleted, " + where
	}
	for _, name := range slices.DeleteFunc(protocol.AliasNames(state.GetMeta()), func(name string) bool { return !s.mayHaveLostAlias(name) }) {
		switch alias, _, err := s.state(ctx, name); {
		case err != nil:
			return lost, err
		case alias.GetMeta().GetNaming().GetAliasOf() == stored:
		case name == present:
			lost = append(lost, fmt.Sprintf("%s (%s)", name, where))
		default:
			lost = append(lost, fmt.Sprintf("%s (a former name of %s, %s)", name, present, where))
		}
	}
	return lost, nil
}
