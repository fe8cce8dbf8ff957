package handlers

// A repository's settings can name servers of its owner: a pre-receive webhook gets a token that reads all of it, a post-receive
// webhook hears of every push, and lfs_url takes its large files. None of those may outlast a transfer to another owner.

import (
	"net/http"
	"path"
	"slices"

	"quorate/internal/auth"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

// mayChangeOwner reports whether a rename is a transfer. Nothing records who has tokens for which names,
// so that is any rename into another folder, or into or out of a tenant.
func (s *Server) mayChangeOwner(from, to string) bool {
	return path.Dir(from) != path.Dir(to) || !s.Limits.SameTenants(from, to)
}

// serversIn names the settings that lead to the owner's servers, as the API does.
func serversIn(settings *pb.Settings) (names []string) {
	if settings.GetPreReceive().GetUrl() != "" {
		names = append(names, "pre_receive")
	}
	if settings.GetPostReceive().GetUrl() != "" {
		names = append(names, "post_receive")
	}
	if settings.GetLfsUrl() != "" {
		names = append(names, "lfs_url")
	}
	return names
}

// withoutServers returns a copy of settings without those of serversIn, also where an unfinished restore has set them aside.
func withoutServers(settings *pb.Settings) *pb.Settings {
	if settings = settings.CloneVT(); settings != nil {
		settings.PreReceive, settings.PostReceive, settings.LfsUrl = nil, nil, ""
		settings.Suspended = withoutServers(settings.Suspended)
	}
	return settings
}

// wasTransferredSince reports whether a repository has changed its owner since it was saved with some names, which are as in a Summary.
// A restore must not bring back the webhooks that the transfer removed.
func (s *Server) wasTransferredSince(c *call, names []string, meta *pb.Meta) bool {
	saved := c.route.Name
	if len(names) > 0 {
		saved = names[len(names)-1]
	}
	return meta.GetStorageId() != 0 && s.mayChangeOwner(saved, protocol.PresentName(c.repo, meta))
}

// removedByRename names the settings that a rename removes. A caller with one grant over both names may say
// that the owner stays the same. Two grants would not do, as those are what an owner is lent for a transfer.
func (s *Server) removedByRename(c *call, state *pb.State, name string, sameOwner bool) ([]string, error) {
	removed := serversIn(protocol.OwnSettings(state.Meta))
	coversBoth := func(p auth.Permission) bool {
		grant := auth.Grant{Repo: p.Repo, Scope: p.Scope}
		return grant.Allows(c.route.Name, auth.Create) && grant.Allows(name, auth.Create)
	}
	switch {
	case len(removed) == 0 || !s.mayChangeOwner(protocol.PresentName(c.repo, state.Meta), name):
		return nil, nil
	case sameOwner && slices.ContainsFunc(c.token.Permissions(), coversBoth):
		return nil, nil
	case sameOwner:
		return nil, problem(http.StatusForbidden, "same_owner needs one grant that has create scope over both names")
	case !c.admin(): // Otherwise it could shed a webhook, and rename the repository back.
		return nil, problem(http.StatusForbidden,
			"a transfer removes the settings %q, which takes admin scope over %s: if the owner stays, say same_owner", removed, c.route.Name)
	case s.Control.Level() < protocol.Level14: // A node of 0.8.0 would leave the settings as they are.
		return nil, problem(http.StatusConflict, "a transfer removes the settings %q: remove them first, or run quorate control finalize", removed)
	}
	return removed, nil
}
