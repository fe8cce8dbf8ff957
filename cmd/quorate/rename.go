package main

import (
	"quorate/internal/api/types"
)

type repoRename struct {
	Old string `arg:"" help:"The repository's present name."`
	New string `arg:"" help:"Its new name."`
}

func (*repoRename) Help() string {
	return "Tokens and tenants go by the new name at once. The old address redirects those who may read the new one. " +
		"For example: quorate repo rename acme/app newco/app"
}

func (c *repoRename) Run(s *session) error {
	_, err := s.Rename(s.ctx, c.Old, types.RenameRequest{Name: c.New})
	return s.done(err, "Renamed "+c.Old+" to "+c.New)
}
