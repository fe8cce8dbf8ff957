package clients

import (
	"os"
	"path/filepath"

	gogit "github.com/go-git/go-git/v5"
	"github.com/go-git/go-git/v5/plumbing/transport"
	gitssh "github.com/go-git/go-git/v5/plumbing/transport/ssh"
	"github.com/stretchr/testify/require"
	"golang.org/x/crypto/ssh"

	"quorate/internal/git/gittest"
)

// otherClient is another implementation of Git, with its work tree in a folder.
type otherClient struct {
	clone, fetch func(s *stage, dir string)
	// push sends main.
	push func(s *stage, dir string)
}

// smoke has a client clone, push and fetch, with stock Git on the other side.
func (c otherClient) smoke(s *stage) {
	s.publish(3)
	theirs := gittest.New(s, s.format)
	require.NoError(s, os.RemoveAll(filepath.Join(theirs.Dir, ".git")))
	c.clone(s, theirs.Dir)
	pushed := s.commit(theirs, 1)
	c.push(s, theirs.Dir)
	s.work.Git("pull", "--ff-only", "origin", "main")
	require.Equal(s, pushed, s.work.ID("main"))
	tip := s.publish(2)
	c.fetch(s, theirs.Dir)
	require.Equal(s, tip, theirs.ID("origin/main"))
	theirs.Git("fsck")
	if s.large {
		tip = s.publishEdits()
		c.fetch(s, theirs.Dir)
		require.Equal(s, tip, theirs.ID("origin/main"))
		theirs.Git("fsck")
	}
}

func goGit(f *forge, s *stage) {
	var method transport.AuthMethod
	if s.ssh {
		keys, err := gitssh.NewPublicKeysFromFile("git", f.keyFile, "")
		require.NoError(s, err)
		keys.HostKeyCallback, method = ssh.InsecureIgnoreHostKey(), keys
	}
	var repo *gogit.Repository
	otherClient{
		clone: func(s *stage, dir string) {
			var err error
			repo, err = gogit.PlainClone(dir, false, &gogit.CloneOptions{URL: s.url, Auth: method})
			require.NoError(s, err)
		},
		push:  func(s *stage, _ string) { require.NoError(s, repo.Push(&gogit.PushOptions{Auth: method})) },
		fetch: func(s *stage, _ string) { require.NoError(s, repo.Fetch(&gogit.FetchOptions{Auth: method})) },
	}.smoke(s)
}
