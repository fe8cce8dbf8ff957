package tenancy

// A command of Git or Git LFS makes several requests, and nothing in one says which command it is of.
// So the request that pays for a command opens a tab, with credit for the steps that may follow. A later step takes its credit.
// One that finds none is a stray: it has skipped the first request, or that went to another gateway. See rate.go for those.

import (
	"hash/maphash"
	"time"

	"quorate/internal/gateway/request"
)

const (
	// Tabs are kept in two generations, each for tabLife or until it has maxTabs. That is about 8 MB at most.
	tabLife, maxTabs = 10 * time.Minute, 1 << 15
	// A tab keeps the credit of so many seconds of its tenant's rate, and of leastTabCommands.
	tabSeconds, leastTabCommands = 10, 16

	// A fetch negotiates in rounds that double, so a few dozen cover any history.
	fetchRounds = 64
	// Git LFS lists the locks once for each reference that is pushed, and may send a batch for each.
	pushedRefs = 512
	// A clone sends a batch for each request.FullBatch files.
	batches = 64
	// A balancer may send each of a batch's transfers to another gateway, which lets so many through for the price of a command.
	strayTransfers = 16
)

// credit has a number for each step.
type credit [request.Steps]int32

// creditFor returns what a request may be followed by, if it has paid for a command. A stray's includes the stray itself.
func creditFor(a request.Asking) (c credit) {
	switch a.Step {
	case request.OpenPush:
		c[request.PostPush], c[request.Round], c[request.LFSCall], c[request.LFSBatch] = 1, 2, pushedRefs, pushedRefs
	case request.OpenFetch:
		c[request.LFSCall], c[request.LFSBatch] = 2, batches
		fallthrough
	case request.Round, request.ListRefs, request.SendPack:
		c[request.Round], c[request.ListRefs], c[request.SendPack] = fetchRounds, 1, 1
	case request.FindLocks:
		c[request.LFSCall] = 1
	case request.PostPush:
		c[request.PostPush] = 1
	case request.LFSCall: // git lfs push logs in, lists the locks, and sends a batch.
		c[request.LFSCall], c[request.LFSBatch] = 2, 1
	case request.LFSBatch:
		if c[request.LFSBatch] = 1; a.Files >= request.FullBatch {
			c[request.LFSBatch] = batches
		}
	case request.LFSTransfer:
		c[request.LFSTransfer] = strayTransfers
	}
	return c
}

// tabs has the credit of one subject in one repository, under one tenant's rate.
type tabs struct {
	seed       maphash.Seed
	young, old map[uint64]*credit
	turnedAt   time.Time
}

func (ts *tabs) of(tenantID string, a request.Asking) *credit {
	if len(ts.young) >= maxTabs || time.Since(ts.turnedAt) > tabLife {
		ts.young, ts.old, ts.turnedAt = map[uint64]*credit{}, ts.young, time.Now()
	}
	key := maphash.Comparable(ts.seed, [3]string{tenantID, a.Repo, a.Subject}) // The strings may be in the request's own memory.
	tab := ts.young[key]
	if tab == nil {
		if tab = ts.old[key]; tab == nil {
			tab = new(credit)
		}
		ts.young[key] = tab
	}
	return tab
}

// grant adds to a tab.
func (p *pace) grant(tab *credit, more credit) {
	commands := max(tabSeconds*p.limit, leastTabCommands)
	for step, n := range more {
		if float64(tab[step]) < min(commands*float64(n), 1<<30) {
			tab[step] += n
		}
		p.Spare[step] += float64(n)
	}
}

// take reports whether a tab had the credit for a step.
func (p *pace) take(tab *credit, step request.Step) bool {
	if tab[step] == 0 {
		return false
	}
	tab[step]--
	p.Spare[step]--
	if step == request.PostPush && tab[step] == 0 { // Git LFS has done its part before the push is posted.
		tab[request.LFSCall], tab[request.LFSBatch] = 0, 0
	}
	return true
}
