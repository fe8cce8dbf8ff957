package handlers

import (
	"encoding/hex"
	"net/http"
	"time"

	"quorate/internal/api/types"
	"quorate/internal/auth"
	"quorate/internal/consensus/protocol"
)

func (s *Server) describeRepo(c *call) error {
	secrets, err := c.flag("secrets")
	if err == nil && secrets {
		err = c.need(auth.Everything, auth.Admin)
	}
	if err != nil {
		return err
	}
	state, head, err := s.Repos.Head(c.Context(), c.repo)
	if err != nil {
		return err
	}
	if !protocol.Exists(state) {
		return errNoRepo
	}
	d := types.Description{
		Summary: s.summarize(c.repo, state, head.Name), Version: hex.EncodeToString(state.Id), Settings: describeSettings(state.Meta),
	}
	if state.Meta.PurgedMs != 0 {
		d.Pruned = time.UnixMilli(state.Meta.PurgedMs).UTC()
	}
	if settings := state.Meta.Settings; secrets {
		d.Settings.PreReceive.Secret, d.Settings.PostReceive.Secret = settings.GetPreReceive().GetSecret(), settings.GetPostReceive().GetSecret()
	}
	return reply(c, http.StatusOK, d)
}
