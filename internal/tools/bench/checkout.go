package bench

import (
	"errors"
	"slices"

	"quorate/internal/tools/bench/content"
	"quorate/internal/tools/bench/history"
	"quorate/internal/tools/bench/smart"
)

const (
	shallow  = "deepen 1"
	blobless = "filter blob:none"
	thin     = "thin-pack"
)

// fetchStep is one Git command of a checkout.
type fetchStep struct {
	// name is the same for the steps, among those that share their downloads, that need the same objects.
	name string
	// lists, unless nil, takes the listing with which the command begins. Git lists nothing when it asks for missing files.
	lists        *history.View
	wants, haves []content.ID
	arguments    []string
	// needed returns what the pack must hold. If it is nil, that is the wants.
	needed func() []content.ID
	// thinAgainst has the changes that lead from the haves to the wants.
	thinAgainst []*content.Change
}

// shallowClone is what 'git clone --depth 1' does.
func shallowClone(repo *repository, commit *content.Commit) fetchStep {
	return fetchStep{
		name: "shallow", lists: repo.fetched, wants: []content.ID{commit.ID}, arguments: []string{shallow},
		needed: func() []content.ID { return slices.Concat(commit.Skeleton(), commit.Blobs()) },
	}
}

// checkOut runs the commands of a checkout, which count as one read. Their packs are checked once its time is taken.
func (o *operation) checkOut(downloads *content.Downloads, steps ...fetchStep) smart.Outcome {
	o.sample.Read = true
	packs := make([]*content.Download, len(steps))
	for i, step := range steps {
		packs[i] = downloads.Begin()
		s := o.begin()
		err := o.download(s, step, packs[i], thin)
		s.End()
		if err != nil {
			o.fail(o.now(), err)
			return smart.Refused
		}
	}
	o.finish(o.now(), smart.Acknowledged, "")
	for i, step := range steps {
		o.checkedOut.Add(int64(packs[i].Size()))
		breach := o.checkPack(step, packs[i])
		// A client with all history could resolve any thin pack. This one asks again for a whole one.
		if errors.Is(breach, content.ErrThin) && len(step.haves) > 0 {
			s, whole := o.client.Begin(o.zero.Add(o.now()+o.Timeout)), downloads.Begin()
			err := o.download(s, step, whole)
			s.End()
			if err != nil {
				o.explain("a thin pack went unchecked: "+o.repo.judge(err).Error(), o.sample.Due)
				continue
			}
			breach = o.checkPack(step, whole)
		}
		if breach != nil {
			o.repo.history.Breached(history.BadPack, "%s fetch of %s: %v", step.name, step.wants[0], breach)
		}
	}
	return smart.Acknowledged
}

func (o *operation) download(s *smart.Session, step fetchStep, pack *content.Download, arguments ...string) error {
	if step.lists != nil {
		call := o.now()
		listing, err := s.List(o.repo.name, step.lists.Prefixes)
		if err != nil {
			return err
		}
		defer step.lists.Listed(history.Span{Call: call, Return: o.now()}, listing)
	}
	s.NoTags = step.lists == nil || len(step.haves) > 0
	return s.FetchInto(pack, o.repo.name, step.wants, step.haves, append(arguments, step.arguments...)...)
}

func (r *run) checkPack(step fetchStep, pack *content.Download) error {
	return pack.Check(step.name, func(pack []byte) error {
		needed := step.wants
		if step.needed != nil {
			needed = step.needed()
		}
		return r.unpacker.Check(pack, needed, step.thinAgainst)
	})
}
