package refs

import "quorate/internal/base/cache"

const (
	// A view of up to smallViewBytes has about a hundred references, which a replica lists as cheaply as their changes.
	smallViewBytes = 16 << 10
	// Such views get one part in smallShare of the budget. Each is some twenty objects
	// for the collector to mark, so a fleet's long tail must not fill the cache. Nor can it push out the views that are dear to read.
	smallShare = 10
)

// entries holds the repositories used last, by the sizes of their views. It is safe for concurrent use.
type entries struct{ small, large *cache.Cache[string, *entry] }

func newEntries(maxBytes int64) entries {
	of := func(bytes int64) *cache.Cache[string, *entry] {
		return cache.New(cache.Options[string, *entry]{Bytes: bytes, Size: func(_ string, e *entry) int64 { return e.view.Load().bytes() }})
	}
	return entries{of(maxBytes / smallShare), of(maxBytes - maxBytes/smallShare)}
}

func (es entries) Get(repo string) (*entry, bool) {
	if e, found := es.small.Get(repo); found {
		return e, true
	}
	return es.large.Get(repo)
}

// keep charges for a repository's entry, which is e unless it has one of that size already.
func (es entries) keep(e *entry) *entry {
	in, out := es.small, es.large
	if e.view.Load().bytes() > smallViewBytes {
		in, out = out, in
	}
	kept := in.Update(e.name, func(other *entry, found bool) *entry {
		if found {
			return other
		}
		return e
	})
	out.Remove(e.name)
	return kept
}

func (es entries) Bytes() int64 { return es.small.Bytes() + es.large.Bytes() }
