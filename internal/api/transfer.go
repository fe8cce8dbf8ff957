package api

import (
	"encoding/hex"
	"net/http"

	"quorate/internal/auth"
	"quorate/internal/consensus/protocol"
)

const (
	// TransferHeader on a Git request asks for what an admin may do through
	// the API: to read a blocked repository, and to write any reference.
	TransferHeader = "Quorate-Transfer"
	// ImportSuffix ends the pusher's name in a push with that header.
	ImportSuffix = " (import)"
)

// Description is all of a repository but its references, at one position.
type Description struct {
	Summary
	// Version changes with every write. Unlike a position it is never repeated, even in a reopened group.
	Version  string   `json:"version"`
	Settings Settings `json:"settings"`
}

func (s *Server) description(c *call) error {
	secrets, err := c.flag("secrets")
	if err == nil && secrets {
		err = c.need(auth.Everything, auth.Admin)
	}
	if err != nil {
		return err
	}
	state, _, err := s.state(c.Context(), c.repo)
	if err != nil {
		return err
	}
	if !protocol.Exists(state) {
		return errNoRepo
	}
	d := Description{summarize(c.repo, state), hex.EncodeToString(state.Id), describeSettings(state.Meta)}
	if settings := state.Meta.Settings; secrets {
		d.Settings.PreReceive.Secret, d.Settings.PostReceive.Secret = settings.GetPreReceive().GetSecret(), settings.GetPostReceive().GetSecret()
	}
	return reply(c, http.StatusOK, d)
}
