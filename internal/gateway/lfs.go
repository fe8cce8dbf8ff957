package gateway

import (
	"cmp"
	"errors"
	"strings"

	"quorate/internal/consensus/router"
)

// ErrNoLFS is for a repository whose large files are kept nowhere.
var ErrNoLFS = errors.New("this server does not store Git LFS files, and names no LFS server for this repository: " +
	"set lfs.url in .lfsconfig, or ask an admin to set the gateways' lfs_store or the repository's lfs_url")

// LFSServer returns the URL of the Git LFS server that the session's repository names, or else the one that usual makes of its name.
// It is empty if there is neither.
func (r *Repos) LFSServer(s *Session, usual string) (string, error) {
	if err := r.ready(s); err != nil {
		return "", err
	}
	state, _, err := router.Current(s.Ctx, r.Cluster, s.Repo)
	if err != nil {
		return "", err
	}
	if err = s.CheckServed(state); r.mayRepeat(s, &err) {
		return r.LFSServer(s, usual)
	} else if err != nil {
		return "", err
	}
	server := cmp.Or(state.Meta.Settings.GetLfsUrl(), usual)
	// A valid name needs no escaping. It is the stored one, as the other server knows nothing of renames.
	return strings.TrimSuffix(strings.ReplaceAll(server, "{repo}", s.Repo), "/"), nil
}
