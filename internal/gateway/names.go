package gateway

// A gateway does not look a name up before it uses it. It guesses that the name is the stored one, or goes by the route that
// it found last, and holds every state that it then reads to that guess. The replicas do the same for a write.
// Only a guess that fails costs a look-up, so a repository that was never renamed pays for none.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"

	"quorate/internal/auth"
	"quorate/internal/base/admission"
	"quorate/internal/base/cache"
	"quorate/internal/base/tenant"
	"quorate/internal/consensus/router"
	"quorate/internal/git/wire"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

const (
	// routeBytes holds the routes of about 100,000 renamed repositories.
	routeBytes, routeShards = 32 << 20, 16
	// MaxReroutes is how often one request looks its name up again.
	MaxReroutes = 8
)

// ErrRenamed says that a Route is out of date. A client sees it only if the name keeps changing.
var ErrRenamed = fmt.Errorf("%w: the repository is being renamed, try again shortly", admission.ErrBusy)

// Route says which repository a client means.
type Route struct {
	// Address is the name that the client asked for, Stored the one that the cluster keeps the repository under,
	// and Name its present one, by which rights and tenants go.
	Address, Stored, Name string
	// Found says that it has been looked up for this request, and Unused that no repository had the address then.
	// An alias there counts for nothing, as when a former primary still has one that never crossed.
	Found, Unused bool
	// AsStored says that an admin of everything means the row of that name, as a backup does.
	AsStored bool
	// Purged goes with Unused. It is the stored name of a repository that had the address when it was purged, if there is one.
	Purged string
	// keptFor is set for an unsent fork, and is its name as it was when its pushes were made. If a transfer has been lost
	// with them, or made since, two owners have a claim to it, and only an admin of both may read it.
	keptFor string
	// stagedFor is the owner that a stage was opened for, which is empty if there was no stage.
	stagedFor string
	// storageID, unless zero, is that of the one repository that the client's token is for.
	storageID uint64
	// outdated says that a state has contradicted it.
	outdated bool
	// era is that of its address when it was found.
	era uint64
}

// AsStored returns the route of a request with types.StoredNamesHeader.
func AsStored(name string) Route {
	return Route{Address: name, Stored: name, Name: name, Found: true, AsStored: true}
}

// Moved reports whether the client has used an old address.
func (r Route) Moved() bool { return r.Address != r.Name }

// Redirects reports whether the client is to be sent to the present name. A stage or an unsent fork is served where it is asked for.
func (r Route) Redirects() bool {
	_, suffix := cutDependent(r.Address)
	return r.Moved() && suffix == ""
}

// RefuseFormer is for a write by an operator's tool. Such a write overwrites, and whoever typed an old name may take it
// for a free one, or not know that the repository has another owner now. So it fails, and tells the present name.
// An unsent fork has no other address than the one that it was made under.
func (r Route) RefuseFormer() error {
	address, _ := protocol.CutStage(r.Address)
	name, _ := protocol.CutStage(r.Name)
	if _, unsent := protocol.CutUnsent(address); unsent || !r.Moved() {
		return nil
	}
	return wire.Error(address + " is now named " + name)
}

// Outdated returns a route that is to be looked up.
func (r Route) Outdated() Route {
	r.Found, r.outdated = r.AsStored, true
	return r
}

// PushName returns the Push.name of a write by the route.
func (r Route) PushName() string {
	if _, suffix := cutDependent(r.Stored); r.AsStored {
		return protocol.AnyName
	} else if suffix != "" || r.Name == r.Stored {
		return ""
	}
	return r.Name
}

// Check returns ErrRenamed unless the row under r.Stored is still what the client means, and was authorized for.
func (r Route) Check(state *pb.State) error {
	meta := state.GetMeta()
	if owner := protocol.OriginOfStage(meta).Owner; owner != "" && owner != r.stagedFor && !r.AsStored {
		return ErrRenamed
	}
	if id := meta.GetStorageId(); r.storageID != 0 && id != 0 && id != r.storageID {
		return ErrRenamed
	}
	if meta.GetNaming() == nil && r.Name == r.Stored || r.AsStored {
		return nil
	}
	if protocol.NameIn(meta) != r.PushName() || protocol.IsAlias(meta) && !r.Unused {
		return ErrRenamed
	}
	return nil
}

// Refused returns what the verdict RENAMED means for a write by the route.
func (r Route) Refused() error {
	if r.Unused || r.AsStored {
		return ErrNoRepository
	}
	return ErrRenamed
}

// cutDependent splits the name of a stage or of an unsent fork. Those belong to whoever owns their repository now.
func cutDependent(name string) (repo, suffix string) {
	repo, _ = protocol.CutStage(name)
	repo, _ = protocol.CutUnsent(repo)
	return repo, name[len(repo):]
}

// Names finds routes. It is safe for concurrent use. A nil Names takes every name for a stored one.
type Names struct {
	// AtPrimary, unless nil, returns a row as a follower's primary has it, or false if this region must answer.
	AtPrimary func(ctx context.Context, row string) (_ *pb.Meta, asked bool, _ error)
	// Era, unless nil, changes when a row may have lost writes, as in a reopening or a promotion. The name of a lost alias may go
	// to another repository while the first still holds it, and a gateway that remembered the route would never notice.
	Era func(row string) uint64

	cluster Cluster
	// routes has those of renamed repositories, by their present and by their stored names.
	routes *cache.Cache[string, Route]
	// used says that it has ever had one.
	used atomic.Bool
}

// NewNames returns Names that know no route yet.
func NewNames(cluster Cluster) *Names {
	return &Names{cluster: cluster, routes: cache.New(cache.Options[string, Route]{
		Bytes: routeBytes, Shards: routeShards,
		Size: func(_ string, r Route) int64 { return int64(len(r.Stored) + len(r.Name)) },
		Dropped: func(address string, r Route) {
			if address == r.Stored {
				tenant.Rename(r.Stored, "")
			}
		},
	})}
}

// Guess returns a route without asking the cluster.
func (n *Names) Guess(address string) Route {
	if n != nil && n.used.Load() {
		if route, found := n.routes.Get(address); found && (address == route.Stored || route.era == n.eraOf(address)) {
			n.routes.Get(route.Stored) // Its tenant is known for as long as that is kept.
			route.Address = address
			return route
		}
	}
	return Route{Address: address, Stored: address, Name: address}
}

// Asker is whom a look-up is for.
type Asker struct {
	Ctx   context.Context
	Grant *auth.Grant
	// Stale says that one replica's word will do if there is no quorum.
	Stale bool
}

// Follow returns the route by which to check that the asker has a scope. It looks a guess up if that would turn the asker away or
// redirect it. To one who may not read the present name, an old address is that of a repository that does not exist.
// So is any address to a token whose own repository is no longer there.
func (n *Names) Follow(a Asker, route Route, scope auth.Scope) (_ Route, hidden bool, _ error) {
	_, suffix := cutDependent(route.Address)
	allowed, only := a.Grant.Allows(route.Name, scope), a.Grant.Only()
	if only != nil && only.Stored != route.Stored {
		route.outdated = true
	}
	if n != nil && !route.Found && (!allowed || route.outdated || route.Moved() || suffix != "") && protocol.ValidStoredName(route.Address) == nil {
		found, err := n.Find(a, route.Address)
		if err != nil && (allowed || errors.Is(err, admission.ErrBusy)) { // An outage of one group is not told to all who have a token.
			return route, false, err
		} else if err == nil {
			route = found
		}
	}
	// Only a webhook's token names a stage, and it is made for the push that it is asked about.
	othersStage := route.stagedFor != "" && !a.Grant.Allows(route.stagedFor, auth.Admin) && !protocol.IsStage(a.Grant.Repo)
	hidden = othersStage || route.Moved() && !a.Grant.Allows(route.Name, auth.Read) || route.keptFor != "" && !a.Grant.Allows(route.keptFor, auth.Read)
	if n != nil && only != nil && !hidden && a.Grant.Allows(route.Name, scope) {
		meta, err := n.row(a, route.Address, route.Stored)
		if err != nil {
			return route, false, err
		}
		hidden, route.storageID = !a.Grant.IsFor(route.Stored, meta), only.StorageID
	}
	if hidden {
		return Route{Address: route.Address, Stored: route.Address, Name: route.Address}, true, nil
	}
	return route, false, nil
}

// Find looks a name up.
func (n *Names) Find(a Asker, address string) (Route, error) {
	route, err := n.findRoute(a, address)
	if name, isStage := protocol.CutStage(address); isStage && err == nil {
		var stage *pb.Meta
		stage, err = n.ownRow(a, name, route.Stored)
		route.stagedFor = protocol.OriginOfStage(stage).Owner
	}
	return route, err
}

func (n *Names) findRoute(a Asker, address string) (Route, error) {
	name, suffix := cutDependent(strings.Clone(address))
	if fork, _ := protocol.CutStage(name + suffix); fork != name {
		return n.findUnsent(a, name, suffix)
	}
	era := n.eraOf(name)
	route, err := n.find(a, name, suffix)
	if err != nil {
		return route, err
	} else if suffix == "" {
		n.remember(name, route, era)
	}
	route.Address, route.Stored, route.Name, route.Found = address, route.Stored+suffix, route.Name+suffix, true
	return route, nil
}

// findUnsent looks up an unsent fork, or its stage. That is always the row at the very address. The name of its repository may be
// an alias of another by now, whose fork an operator would then fetch and purge. Only the rights go by the repository's present name.
func (n *Names) findUnsent(a Asker, stored, suffix string) (Route, error) {
	address := stored + suffix
	fork, _ := protocol.CutStage(address)
	kept, err := n.ownRow(a, stored, fork)
	if err != nil {
		return Route{}, err
	}
	repo, err := n.row(a, stored, stored)
	route := Route{Address: address, Stored: address, Found: true, Unused: repo.GetStorageId() == 0}
	route.Name = cmp.Or(repo.GetNaming().GetName(), stored) + suffix // It outlasts its repository's purge.
	if keptFor := kept.GetNaming().GetKeptFor(); keptFor != "" {
		if route.keptFor = keptFor + suffix; route.Unused { // Its repository is gone, so nobody else has a claim.
			route.Name = route.keptFor
		}
	}
	return route, err
}

func (n *Names) find(a Asker, name, suffix string) (Route, error) {
	if last := n.Guess(name).Stored; last != name { // That needs one group, and not the alias's too.
		if meta, err := n.row(a, name, last); err != nil || protocol.HoldsName(meta, name) {
			return Route{Stored: last, Name: protocol.PresentName(last, meta)}, err
		}
	}
	row, err := n.row(a, name, name)
	if !protocol.IsAlias(row) {
		return Route{Stored: name, Name: protocol.PresentName(name, row), Unused: row.GetStorageId() == 0}, err
	}
	stored := row.Naming.AliasOf
	meta, err := n.row(a, name, stored)
	if !protocol.HoldsName(meta, name) {
		route := Route{Stored: name, Name: name, Unused: true}
		if meta.GetNaming().GetName() == name {
			route.Purged = stored + suffix
		}
		return route, err
	}
	return Route{Stored: stored, Name: protocol.PresentName(stored, meta)}, err
}

func (n *Names) row(a Asker, address, row string) (*pb.Meta, error) {
	if n.AtPrimary != nil {
		if meta, asked, err := n.AtPrimary(a.Ctx, row); asked || err != nil {
			return meta, err
		}
	}
	return n.ownRow(a, address, row)
}

// ownRow reads one in this region. An asker with no right to the address waits in its own tenant's turn, or anyone could use up another's share.
func (n *Names) ownRow(a Asker, address, row string) (meta *pb.Meta, _ error) {
	account := address
	if !a.Grant.Allows(n.Guess(address).Name, auth.Read) {
		account, _, _ = strings.Cut(a.Grant.Repo, "*")
	}
	err := n.cluster.Admit(a.Ctx, account, func() error {
		state, _, err := router.Current(a.Ctx, n.cluster.Cluster, row)
		if a.Stale && errors.Is(err, router.ErrNoQuorum) {
			if _, reading, failed := locateAndRead(&Session{Ctx: a.Ctx, Repo: row}, router.StaleReads{Cluster: n.cluster.Cluster}, &pb.Read{}); failed == nil {
				state, err = reading.GetState(), nil
			}
		}
		meta = state.GetMeta()
		return err
	})
	return meta, err
}

// remember keeps only the routes that one state of the repository can confirm. A former name's cannot, as it may have lapsed.
// The present name is kept only if it was the address, as nothing else shows that its alias leads there.
func (n *Names) remember(address string, route Route, era uint64) {
	if n.routes.Remove(address); route.Name == route.Stored {
		n.routes.Remove(route.Stored)
		return
	}
	route = Route{Stored: route.Stored, Name: route.Name, era: era}
	n.used.Store(true)
	n.routes.Add(route.Stored, route)
	if tenant.Rename(route.Stored, route.Name); address == route.Name {
		n.routes.Add(address, route)
	}
}

func (n *Names) eraOf(address string) uint64 {
	if n.Era == nil {
		return 0
	}
	return n.Era(address)
}

// MovedError redirects a client of Git over HTTP to the present name.
type MovedError struct{ Name string }

func (e MovedError) Error() string { return "the repository is now named " + e.Name }

// Reroute is for a session whose route has failed with err. It returns nil if the session has a new one, and may try again.
func (s *Session) Reroute(err error) error {
	if !errors.Is(err, ErrRenamed) || s.Names == nil {
		return err
	}
	if s.reroutes++; s.reroutes > MaxReroutes {
		return err
	}
	s.Route = s.Route.Outdated()
	return s.Reauthorize(s)
}
