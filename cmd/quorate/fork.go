package main

import (
	"quorate/internal/api/types"
)

type repoFork struct {
	Parent string `arg:"" help:"The repository to fork."`
	repoName
	Refs          string  `default:"all" enum:"all,default,none" help:"What the fork starts with: all branches and tags, the default branch, or none."`
	DefaultBranch refName `help:"The branch that HEAD points to, if not the parent's."`
	Landing       bool    `help:"Let the server land pushes on a branch that has moved."`
	expiryFlag
}

func (*repoFork) Help() string {
	return "The fork may have any name, and rights go by that name alone. For example: quorate repo fork acme/app newco/app"
}

func (c *repoFork) Run(s *session) error {
	return s.create(c.Name, types.CreateRequest{
		ForkOf: c.Parent, ForkRefs: c.Refs, DefaultBranch: string(c.DefaultBranch), Landing: c.Landing, ExpireAfter: c.ExpireAfter,
	})
}
