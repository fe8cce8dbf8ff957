package bench

import (
	"bytes"
	"cmp"
	"math"
	"math/rand/v2"
	"regexp"
	"time"

	"quorate/internal/tools/bench/content"
	"quorate/internal/tools/bench/history"
	"quorate/internal/tools/bench/report"
	"quorate/internal/tools/bench/smart"
)

// operation is one measured push or read, from when it was due.
type operation struct {
	*run
	repo *repository
	// view takes its listing, and says how narrow that is.
	view   *history.View
	sample report.Sample
	// token, unless empty, is used in place of the run's.
	token string
}

func (r *run) operation(due time.Duration, repo *repository, view *history.View) *operation {
	return &operation{run: r, repo: repo, view: view, sample: report.Sample{Due: due, Late: r.now() - due, Repo: repo.number}}
}

// narrow returns a view of those prefixes. Stock Git has no narrow advertisements.
func (r *run) narrow(repo *repository, prefixes ...string) *history.View {
	if r.baseline {
		return repo.all
	}
	return repo.history.View(prefixes...)
}

func (o *operation) begin() *smart.Session {
	deadline := o.zero.Add(o.sample.Due + o.Timeout)
	if o.target.Patient {
		deadline = time.Now().Add(o.Timeout)
	}
	// Work that is nearly out of time fails unsent. Each timeout costs a
	// connection, so a backlog of such work would never be worked off.
	if time.Until(deadline) < o.Timeout/4 {
		deadline = o.zero.Add(o.sample.Due)
	}
	begin := o.client.Begin
	if o.Connect == "all" || o.Connect == "pushes" && !o.sample.Read {
		begin = o.client.Connect
	}
	s := begin(deadline)
	s.Token = o.token
	return s
}

// particulars matches the ids, addresses and counts that would make each error's text unique.
var particulars = regexp.MustCompile(`[0-9a-f]{16,}|\d+(\.\d+){3}|\d{4,}`)

func (o *operation) finish(end time.Duration, outcome smart.Outcome, reason string) {
	o.sample.End, o.sample.Outcome = end, outcome
	o.samples.Add(o.sample)
	if outcome == smart.Refused || outcome == smart.Unknown {
		what := "push " + outcome.String()
		if o.sample.Read {
			what = "read"
		}
		o.explain(what+": "+reason, o.sample.Due)
	}
}

// fail finishes an operation that got no listing or no pack.
func (o *operation) fail(end time.Duration, err error) {
	o.finish(end, smart.Refused, o.repo.judge(err).Error())
}

// proposal is what a client decides to push, once it has the advertisement.
type proposal struct {
	// updates is empty if the advertisement shows that the client has lost.
	updates []smart.Update
	// change is nil if the server has all the objects.
	change *content.Change
	// landing says that the one update asks for change to be replayed on main.
	landing bool
	// packed, unless nil, is a pack that was made beforehand, and is sent in place of change's.
	packed *bytes.Buffer
}

func (p proposal) pack(out *bytes.Buffer) int32 {
	if p.change == nil {
		content.PackCommits(out)
		return 0
	}
	p.change.Pack(out)
	return int32(out.Len())
}

// push makes the GET and the POST of one push.
func (o *operation) push(propose func(smart.Listing) proposal) smart.Outcome {
	s := o.begin()
	defer s.End()
	get := history.Span{Call: o.now()}
	listing, err := s.Advertise(o.repo.name, o.view.Prefixes)
	get.Return = o.now()
	if err == nil {
		err = o.repo.learn(listing)
	}
	if err != nil {
		o.fail(get.Return, err)
		return smart.Refused
	}
	p := propose(listing)
	if len(p.updates) == 0 {
		o.finish(get.Return, smart.Lost, "")
		o.view.Listed(get, listing)
		return smart.Lost
	}
	if p.packed == nil {
		o.sample.PackBytes = p.pack(&s.Pack)
	} else {
		own := s.Pack
		defer func() { s.Pack = own }()
		s.Pack, o.sample.PackBytes = *p.packed, int32(p.packed.Len())
	}

	post := history.Push{Span: history.Span{Call: o.now()}, Updates: p.updates}
	answer := s.Push(o.repo.name, p.updates)
	if o.baseline && answer.Outcome == smart.Refused && answer.Reported && lostToStockGit.MatchString(answer.Reason) {
		answer.Outcome = smart.Lost
	}
	post.Return, post.Outcome = o.now(), answer.Outcome
	if o.Waits != "" {
		o.sample.Requests = &report.Requests{Get: get.Return - get.Call, Post: post.Return - post.Call, ID: s.Request, Gateway: s.Gateway}
	}
	o.finish(post.Return, answer.Outcome, answer.Reason)

	switch {
	case p.landing:
		post.Landing, post.Told = true, cmp.Or(answer.Landed, p.change.Commit.ID)
		post.Updates = []smart.Update{{Ref: mainRef, New: p.change.Commit.ID}}
	case p.change != nil && answer.Outcome == smart.Acknowledged:
		o.repo.latest.Store(p.change)
	}
	if answer.Split {
		o.repo.history.Breached(history.TornPush, "the push of %s: %s", post.Span, answer.Reason)
	}
	o.view.Listed(get, listing)
	o.repo.history.Pushed(post)
	return answer.Outcome
}

// lostToStockGit matches how versions of stock Git report a reference that moved or was locked.
var lostToStockGit = regexp.MustCompile(`atomic transaction failed|failed to update ref|cannot lock ref|incorrect old value|reference already exists`)

// read does what 'git ls-remote' does, or what 'git fetch' does when it lacks the repository's latest change.
func (o *operation) read(rng *rand.Rand) {
	o.sample.Read = true
	s := o.begin()
	defer s.End()
	fetching, view := rng.IntN(2) == 0, o.view
	if fetching && view == o.repo.all {
		view = o.repo.fetched
	}
	span := history.Span{Call: o.now()}
	listing, err := s.List(o.repo.name, view.Prefixes)
	span.Return = o.now()
	if err == nil {
		// It is kept as its difference from the one before. After a slow fetch it would be far out of order, and large.
		view.Listed(span, listing)
		err = o.repo.learn(listing)
	}
	if err == nil && fetching {
		err = o.repo.fetch(s, o.repo.latest.Load())
	}
	if err != nil {
		o.fail(o.now(), err)
		return
	}
	o.finish(o.now(), smart.Acknowledged, "")
}

// followUp makes the reads that go with an acknowledged push, and reports whether the push was answered.
func (r *run) followUp(outcome smart.Outcome, rng *rand.Rand, repo *repository, view *history.View) bool {
	for i := 0; i < r.Reads && outcome == smart.Acknowledged; i++ {
		r.operation(r.now(), repo, view).read(rng)
	}
	return outcome == smart.Acknowledged || outcome == smart.Lost
}

// edit returns a new change on base, of a size drawn from the fleet's.
func (r *run) edit(rng *rand.Rand, base *content.Commit, file int) *content.Change {
	return base.Edit(rng, file, min(content.PackBytes(rng), cmp.Or(r.maxPack, math.MaxInt)), r.label())
}
