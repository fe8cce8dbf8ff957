package region

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"crypto/x509"
	"encoding/json"
	"fmt"
	"log/slog"
	"maps"
	"net/http"
	"net/url"
	"regexp"
	"slices"
	"strings"

	"quorate/internal/api/types"
	"quorate/internal/gateway/region/link"
	"quorate/internal/gateway/region/regionpb"
	"quorate/internal/gateway/region/terms"
	"quorate/internal/protocol"
)

const maxURLs = 64

var validName = regexp.MustCompile(`^[A-Za-z0-9][\w.-]{0,62}$`)

func conflict(format string, args ...any) error {
	return types.Errorf(http.StatusConflict, format, args...)
}

func hashOf(secret string) string { return fmt.Sprintf("%x", sha256.Sum256([]byte(secret))) }

// memberWith returns the name of the region that has a secret, or "".
func (r *Region) memberWith(secret string) string {
	if s, hash := r.standing.Load(), hashOf(secret); s != nil {
		for name, m := range s.members {
			if m.SecretHash == hash && !m.Removed {
				return name
			}
		}
	}
	return ""
}

// hasRemoved reports whether a secret is that of a removed region.
func (s *standing) hasRemoved(secret string) bool {
	hash := hashOf(secret)
	return slices.ContainsFunc(slices.Collect(maps.Values(s.members)), func(m types.Member) bool { return m.Removed && m.SecretHash == hash })
}

// Vouches is auth.Access.IsRegion.
func (r *Region) Vouches(secret string) bool { return r.memberWith(secret) != "" }

func checkMember(m types.Member) error {
	badURL := func(text string) bool {
		u, err := url.Parse(text)
		return err != nil || u.Host == "" || strings.TrimSuffix(text, "/") != u.Scheme+"://"+u.Host || u.Scheme != "http" && u.Scheme != "https"
	}
	badPrefix := func(prefix string) bool { return prefix == "" || protocol.ValidRepoName(prefix+"x") != nil }
	var fault string
	switch {
	case !validName.MatchString(m.Name):
		fault = "a region's name is up to 63 letters, digits and . _ -"
	case len(m.URLs) == 0 || len(m.URLs) > maxURLs || slices.ContainsFunc(m.URLs, badURL):
		fault = fmt.Sprintf("a region needs from 1 to %d URLs with no path, such as https://git.example.com", maxURLs)
	case m.CA != "" && !x509.NewCertPool().AppendCertsFromPEM([]byte(m.CA)):
		fault = "ca has no certificate in PEM"
	case slices.ContainsFunc(m.Prefixes, badPrefix):
		fault = "each prefix must be the start of a repository's name, with no *"
	default:
		return nil
	}
	return types.Errorf(http.StatusBadRequest, "%s", fault)
}

// Enrol adds a follower.
func (r *Region) Enrol(ctx context.Context, request types.EnrolRequest) (e types.Enrolment, _ error) {
	follower := types.Member{Name: request.Follower.Name, URLs: request.Follower.URLs, CA: request.Follower.CA, Prefixes: request.Follower.Prefixes}
	self := types.Member{Name: request.Primary.Name, URLs: request.Primary.URLs, CA: request.Primary.CA}
	if err := cmp.Or(checkMember(follower), checkMember(self)); err != nil {
		return e, err
	}
	var own terms.Record
	err := r.change(ctx, func(now *terms.Record) error {
		if now.Self == "" {
			*now = terms.Record{Self: self.Name, Secret: rand.Text(), Term: r.draw().NowMs, Primary: self.Name}
		}
		if own = *now; own.Primary != own.Self {
			return conflict("this cluster is a follower: follow its primary, %s", own.Primary)
		}
		return nil
	})
	if err != nil {
		return e, err
	}
	if _, taken := r.members.Get(follower.Name); taken || follower.Name == own.Self {
		return e, conflict("there is a region named %s already", follower.Name)
	}
	e = types.Enrolment{Self: follower.Name, Secret: rand.Text(), Term: own.Term, Primary: own.Self}
	self.Name, self.SecretHash, follower.SecretHash = own.Self, hashOf(own.Secret), hashOf(e.Secret)
	err = r.members.Add(ctx, map[string]types.Member{self.Name: self, follower.Name: follower})
	if request.Readdress && err == nil {
		err = r.Readdress(ctx, self)
	}
	e.Members = slices.Collect(maps.Values(r.members.All()))
	return e, err
}

// Remove ends a follower's access for good. If the region keeps this primary from serving, the two become separate clusters.
func (r *Region) Remove(ctx context.Context, name string) error {
	s := r.standing.Load()
	if s != nil && name == s.Primary {
		return conflict("%s is the primary: promote another region first", name)
	} else if !s.leads() {
		return link.ErrCutOff
	}
	if _, refuses := r.peers.RefusedFor(name); refuses || name == r.rivalOf(s) || s != nil && name == s.RefusedBy {
		return r.editMember(ctx, name, split)
	}
	return r.editMember(ctx, name, func(m *types.Member) { m.Removed = true })
}

// split removes a region, and keeps every primary from asking it again.
func split(m *types.Member) { m.Removed, m.URLs = true, []string{} }

// memberIn returns the region that a shared row describes, if it is of that table.
func memberIn(row *regionpb.Row) (m types.Member, ok bool) {
	ok = strings.HasPrefix(row.Key, memberTable+"/") && json.Unmarshal(row.Value, &m) == nil
	return m, ok
}

// undoesRemoval reports whether a primary's row is from before a removal that never crossed to it.
func (s *standing) undoesRemoval(row *regionpb.Row) bool {
	m, ok := memberIn(row)
	return ok && !m.Removed && s.members[m.Name].Removed && m.Name != s.Primary
}

// takeRemovals repeats those that a follower knows of.
func (r *Region) takeRemovals(ctx context.Context, rows []*regionpb.Row) error {
	s := r.standing.Load()
	for _, row := range rows {
		if m, ok := memberIn(row); ok && m.Removed && !s.members[m.Name].Removed && s.leads() && m.Name != s.Self {
			if err := r.Remove(ctx, m.Name); err != nil {
				return err
			}
		}
	}
	return nil
}

// Readdress changes the URLs at which the others reach a region and, unless that is empty, the authority that vouches for them.
func (r *Region) Readdress(ctx context.Context, to types.Member) error {
	if err := checkMember(to); err != nil {
		return err
	}
	edit := func(m *types.Member) { m.URLs, m.CA = to.URLs, cmp.Or(to.CA, m.CA) }
	switch s := r.standing.Load(); {
	case s.leads():
		return r.editMember(ctx, to.Name, edit)
	case to.Name != s.Primary:
		return link.ErrCutOff
	default:
		moved := s.members[s.Primary]
		edit(&moved)
		return r.findPrimary(ctx, moved)
	}
}

// findPrimary has a follower that is cut off look for its primary at other URLs. The primary's own row then has the last word.
func (r *Region) findPrimary(ctx context.Context, moved types.Member) error {
	r.borrowMember(moved)
	r.peers.Keep(r.life, r.toGreet, false)
	if err := r.copyRights(ctx); err != nil {
		return types.Errorf(http.StatusGatewayTimeout, "this follower now calls those URLs, but: %v", err)
	}
	if theirs := r.standing.Load().members[moved.Name].URLs; !slices.Equal(theirs, moved.URLs) {
		return conflict("the primary gives its URLs as %s: run this command there first", strings.Join(theirs, " "))
	}
	return r.rights().storeBorrowed(ctx)
}

// borrowMember takes in a primary's row that cannot come by an exchange of rights, as that needs the row.
func (r *Region) borrowMember(m types.Member) {
	if err := r.members.Borrow(r.control.View(), map[string]types.Member{m.Name: m}); err != nil {
		slog.Warn("cannot take in the primary's addresses", "primary", m.Name, "error", err)
	}
}

// IsCutOff reports whether this region is a follower that cannot reach its primary, or a primary that another region refuses.
// The commands that end either state are then its own to answer.
func (r *Region) IsCutOff() bool {
	s := r.standing.Load()
	return r.refusal(s) != nil || !s.leads() && r.peers.Failure(s.Primary) != nil
}

func (r *Region) editMember(ctx context.Context, name string, edit func(*types.Member)) error {
	return r.members.Update(ctx, name, func(m types.Member, found bool) (types.Member, error) {
		if !found {
			return m, types.Errorf(http.StatusNotFound, "there is no region named %.100q", name)
		}
		edit(&m)
		return m, nil
	})
}
