package handlers

// This file binds a purge, a prune and a call to control to the version that its client names (types.VersionHeader).
// Only the client can do that for a request that no gateway has read yet.

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"net/http"
	"strconv"

	"golang.org/x/crypto/ssh"

	"quorate/internal/api/types"
	"quorate/internal/auth"
	"quorate/internal/base/admission"
	"quorate/internal/consensus/policy"
	"quorate/internal/control/clustermap"
	"quorate/internal/gateway"
	"quorate/internal/gateway/request"
	"quorate/internal/gateway/sender"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

var (
	errOvertaken = problem(http.StatusPreconditionFailed, "nothing more was done, as a later write has overtaken the %s that this names", types.VersionHeader)
	errNoVersion = invalid("%s must be %q, or the value that the answer to that had", types.VersionHeader, types.AskVersion)
)

// handleBound runs a route's handler under the version that the call names, or else tells the client the present one.
func (s *Server) handleBound(c *call, r route) (err error) {
	version, topic := c.Header.Get(types.VersionHeader), types.ControlTopic(r.method, r.path)
	switch {
	case topic != "":
		err = s.bindToControl(c, topic+objectOf(c), version)
	case version == "":
	case types.Destroys(r.method, r.path):
		err = s.bindToRepo(c, version)
	default:
		err = invalid("only a purge, a prune and the calls to control take %s", types.VersionHeader)
	}
	if err == nil {
		err = r.handle(c)
	}
	if errors.Is(err, errOvertaken) || errors.Is(err, clustermap.ErrOvertaken) {
		c.w.Header().Set(types.VersionHeader, types.AskVersion)
		return errOvertaken
	}
	return err
}

// sender is nil unless the call may write.
func (c *call) sender() *sender.Sender { return request.From(c.Context()).Sender }

func (c *call) tell(version string) error {
	c.w.Header().Set(types.VersionHeader, version)
	return problem(http.StatusPreconditionRequired, "nothing was done: send it again with %s: %s", types.VersionHeader, version)
}

// objectOf returns the SSH key or the tenant that a call names, so that calls about others do not overtake it. Its handler refuses a bad one.
func objectOf(c *call) string {
	var body struct {
		PublicKey string `json:"public_key"`
		Prefix    string `json:"prefix"`
	}
	_ = json.Unmarshal(c.body, &body)
	name := body.Prefix + c.query("prefix") + c.query("fingerprint")
	if key, err := auth.ParsePublicKey(body.PublicKey); err == nil {
		name = ssh.FingerprintSHA256(key)
	}
	// Marks are kept for good, so there are few. Two names that share one only make a client ask again.
	return fmt.Sprintf("/%d", crc32.ChecksumIEEE([]byte(name))%4096)
}

func (s *Server) bindToControl(c *call, topic, version string) error {
	ctx, record := c.Context(), request.From(c.Context())
	call := clustermap.Call{Topic: topic, Stands: func() error {
		_, err := record.Sender.Stands()
		return err
	}}
	switch named, err := strconv.ParseInt(version, 10, 64); {
	case version == types.AskVersion:
		if named, err = s.Control.Link().CallVersion(ctx, topic); err != nil {
			return err
		}
		return c.tell(strconv.FormatInt(named, 10))
	case err == nil:
		call.Version = &named
	case version != "":
		return errNoVersion
	}
	ctx, err := s.Control.Link().Begin(ctx, call)
	if err == nil {
		c.Request = c.WithContext(ctx)
	}
	return err
}

// bindToRepo has the call's writes name a version, which is a position and a sum of the stored name that it is of.
func (s *Server) bindToRepo(c *call, version string) error {
	ctx, cancel := context.WithTimeout(c.Context(), showTimeout)
	defer cancel()
	// The state shows that the route is the right one. A repository that is too damaged to be read must be purged without that.
	state, place, err := s.state(ctx, c.repo)
	if err == nil {
		err = c.route.Check(state)
	} else {
		place, err = s.Cluster.Locate(c.Context(), c.repo, nil)
	}
	if err != nil {
		return err
	}
	own := crc32.ChecksumIEEE([]byte(c.repo))
	if version == types.AskVersion {
		return c.tell(fmt.Sprintf("%d-%d", place.Position, own))
	}
	var position uint64
	var of uint32
	if _, err := fmt.Sscanf(version, "%d-%d", &position, &of); err != nil {
		return errNoVersion
	}
	if of != own || state.GetBorn() > position { // The replicas would refuse it too, but only once it had destroyed the next repository's stage.
		return errOvertaken
	}
	c.sender().Fix(c.repo, position)
	return nil
}

// look has the call's writes name the repository's present position, unless they have one. It is for a call that writes elsewhere first.
func (s *Server) look(c *call) error {
	from := c.sender()
	if _, found := from.Seen(c.repo); found {
		return nil
	}
	place, err := s.Cluster.Locate(c.Context(), c.repo, nil)
	if err == nil {
		from.Saw(c.repo, place.Position)
	}
	return err
}

// fence passes on the refusal of a create or an undelete, for a reason that may pass: a tenant's limit, or a parent that is missing.
// The client takes that to settle its earlier send, so an entry must first overtake that (rule 26).
func (s *Server) fence(c *call, op pb.Op, refusal error) error {
	e, own := errors.AsType[*types.Error](refusal)
	if !own || e.Status != http.StatusForbidden && e.Status != http.StatusNotFound || s.Control.Level() < protocol.Level14 {
		return refusal
	}
	if _, err := s.submit(c, policy.FenceFor(&pb.Push{Op: op}, e.Message), nil); err != nil && !errors.Is(err, gateway.ErrRenamed) {
		return fmt.Errorf("%w: %s; an earlier send may still apply, so try again", admission.ErrBusy, e.Message)
	}
	return refusal
}
