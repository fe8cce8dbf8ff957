package protocol

import (
	"iter"
	"slices"
	"strings"
	"time"

	"quorate/internal/protocol/pb"
)

// usualNeeds stay on the caller's stack.
const usualNeeds = 8

// Need is a queue in which a push must have its turn. Pushes conflict if they
// need the same name and not both needs are shared.
type Need struct {
	Name   string
	Shared bool
}

// ChangesRefs reports whether the push is about references, not the repository as a whole.
func ChangesRefs(p *pb.Push) bool {
	return p.Op == pb.Op_OP_PUSH || p.Op == pb.Op_OP_UPDATE || p.Op == pb.Op_OP_LAND
}

// NeedsOf lists the push's queues, each once. Every push shares the repository,
// named "", and a/b shares a, so that it conflicts with a but not with a/c.
func NeedsOf(p *pb.Push) []Need {
	return distinctNeedsIn(make([]Need, 0, usualNeeds), p)
}

// NeedsBesideRefs is NeedsOf without the queues of the push's references and their folders.
func NeedsBesideRefs(p *pb.Push) []Need { return needsIn(nil, p, nil) }

// needsIn may list a name more than once.
func needsIn(needs []Need, p *pb.Push, updates []*pb.Update) []Need {
	needs = append(needs[:0], Need{Shared: true})
	switch {
	case p.Op == pb.Op_OP_DELIVERED:
		return append(needs, Need{Name: "delivered"})
	case !ChangesRefs(p) || p.NewTimeline != nil:
		return []Need{{}}
	}
	if p.Key != "" {
		needs = append(needs, Need{Name: "key " + p.Key})
	}
	last := ""
	for _, u := range updates {
		needs = append(needs, Need{Name: u.Ref})
		for folder := range Folders(u.Ref) {
			if !strings.HasPrefix(last, u.Ref[:len(folder)+1]) {
				needs = append(needs, Need{Name: folder, Shared: true})
			}
		}
		last = u.Ref
	}
	return needs
}

func distinctNeedsIn(needs []Need, p *pb.Push) []Need {
	if needs = needsIn(needs, p, p.Updates); len(p.Updates) > 1 {
		slices.SortFunc(needs, func(a, b Need) int {
			if c := strings.Compare(a.Name, b.Name); c != 0 || a.Shared == b.Shared {
				return c
			} else if a.Shared {
				return 1
			}
			return -1
		})
		needs = slices.CompactFunc(needs, func(a, b Need) bool { return a.Name == b.Name })
	}
	return needs
}

// Folders yields the prefixes of ref that could be references themselves:
// refs/heads and refs/heads/a for refs/heads/a/b. A name of two parts counts, as refs/stash is one.
func Folders(ref string) iter.Seq[string] {
	return func(yield func(string) bool) {
		slashes := 0
		for i := range len(ref) {
			if ref[i] != '/' {
				continue
			}
			slashes++
			if slashes > 1 && !yield(ref[:i]) {
				return
			}
		}
	}
}

// Footprint gathers the needs of some pushes, to test others against.
type Footprint map[string]bool

// Add takes in a push.
func (f Footprint) Add(p *pb.Push) {
	for _, n := range needsIn(make([]Need, 0, usualNeeds), p, p.Updates) {
		f[n.Name] = f[n.Name] || !n.Shared
	}
}

// Conflicts reports whether p conflicts with any push added.
func (f Footprint) Conflicts(p *pb.Push) bool {
	return slices.ContainsFunc(needsIn(make([]Need, 0, usualNeeds), p, p.Updates), func(n Need) bool {
		alone, needed := f[n.Name]
		return alone || needed && !n.Shared
	})
}

// TimeoutOf is how long a push may take to be decided before it is refused.
// It grows with the work: a replica may have to copy and check a staged pack.
func TimeoutOf(p *pb.Push) time.Duration {
	const base, perUpdate, perMiB = 4 * time.Second, 500 * time.Microsecond, 200 * time.Millisecond
	return base + time.Duration(len(p.Updates))*perUpdate + time.Duration(p.Pack.GetSize()>>20)*perMiB
}

// NamedTwice returns the first reference that the push names for a second time, if there is one.
func NamedTwice(p *pb.Push) string {
	if len(p.Updates) < 2 {
		return ""
	}
	named := make(map[string]bool, len(p.Updates))
	for _, u := range p.Updates {
		if named[u.Ref] {
			return u.Ref
		}
		named[u.Ref] = true
	}
	return ""
}
