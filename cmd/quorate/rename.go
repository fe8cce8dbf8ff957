package main

import (
	"fmt"
	"io"
	"strings"

	"quorate/internal/api/types"
)

type repoRename struct {
	Old string `arg:"" help:"The repository's present name."`
	New string `arg:"" help:"Its new name."`

	SameOwner bool `help:"Keep the webhooks and lfs_url, which a rename into another folder or tenant removes."`
}

func (*repoRename) Help() string {
	return "Tokens and tenants go by the new name at once. The old address redirects those who may read the new one. " +
		"For example: quorate repo rename acme/app newco/app"
}

func (c *repoRename) Run(s *session) error {
	renamed, err := s.Rename(s.ctx, c.Old, types.RenameRequest{Name: c.New, SameOwner: c.SameOwner})
	if err != nil {
		return err
	}
	answer := struct {
		OK      bool     `json:"ok"`
		Removed []string `json:"removed_settings,omitempty"`
	}{true, renamed.RemovedSettings}
	return output(s.json, answer, func(w io.Writer) {
		fmt.Fprintf(w, "Renamed %s to %s\n", c.Old, c.New)
		if len(answer.Removed) > 0 {
			fmt.Fprintf(w, "Removed the settings that led to the old owner's servers: %s\n", strings.Join(answer.Removed, ", "))
		}
	})
}
