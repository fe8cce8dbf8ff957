package fetch

import (
	"bytes"
	"slices"

	"quorate/internal/git"
	"quorate/internal/git/pack"
	"quorate/internal/protocol/pb"
)

// Checkout is a fetch of no history by a reader who has nothing: one commit without its parents, or files and folders by name.
// Those are the fetches of a CI job's shallow, sparse or blobless clone. Each is much like the last, so it is made from a Pool.
type Checkout struct {
	// Tenant is whose share of the processors makes it.
	Tenant string

	source *pack.Source
	rest   *pb.Fetch
	tags   Tags
	// roots are sent whatever the filter says. What a tag names is among them.
	roots []root
}

type root struct {
	id   git.ID
	kind git.Kind
}

// IsShallowClone reports whether an answer's Rest seems to ask for one commit's whole tree. It reads no object.
func IsShallowClone(rest *pb.Fetch) bool {
	return len(rest.Haves) == 0 && len(rest.Shallows) == 1 && slices.ContainsFunc(rest.Wants, func(id []byte) bool { return bytes.Equal(id, rest.Shallows[0]) })
}

// CheckoutOf returns nil unless an answer's Rest is a Checkout.
func CheckoutOf(source *pack.Source, rest *pb.Fetch, tags Tags) (*Checkout, error) {
	if len(rest.Haves) > 0 || len(rest.Shallows) > 1 || rest.Filter != "" && rest.Filter != filterNoBlobs {
		return nil, nil
	}
	c := &Checkout{source: source, rest: rest, tags: tags}
	for _, want := range rest.Wants {
		kind, err := kindOf(source, git.IDOf(want))
		if kind == git.None {
			return nil, err
		}
		id, kind, err := git.Peel(source, git.IDOf(want), kind, c.addTag)
		if err != nil || kind == git.Commit && !slices.Contains(git.IDsOf(rest.Shallows), id) {
			return nil, err
		}
		c.roots = append(c.roots, root{id, kind})
	}
	return c, nil
}

func (c *Checkout) addTag(id git.ID) error {
	c.roots = append(c.roots, root{id, git.Tag})
	return nil
}
