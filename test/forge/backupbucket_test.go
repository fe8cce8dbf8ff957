//go:build otherclients

package forge_test

import (
	"syscall"
	"testing"

	"github.com/minio/minio-go/v7"
	"github.com/stretchr/testify/require"

	"quorate/internal/tools/s3test"
)

func TestABackupInABucket(t *testing.T) {
	server := s3test.Start(t)
	in := func(name string) func(*testing.T) string {
		return func(t *testing.T) string { return "s3://" + name + "/" + t.Name() }
	}
	runIn(t, inAnyPlace, in(s3test.Versioned))
	runIn(t, map[string]func(place){"remnants": func(p place) { eraseNamesWhatNoListingShows(p, server) }}, in(s3test.Versioned))
	runIn(t, map[string]func(place){"paused": aPausedRunLosesItsLockAndEnds}, in(s3test.Plain))
}

func eraseNamesWhatNoListingShows(p place, server minio.Core) {
	work := p.c.NewRepo("app")
	erase := []string{"repo", "erase", "app", work.Commit("oops", "secret", "1").String(), "--yes", "--backup", p.where}
	work.Git("push", "origin", "main")
	p.c.Try(erase...).Fails(p, "is not a backup")
	p.c.Try("backup", "s3://missing").Fails(p, "bucket does not exist")
	p.c.Quorate("backup", p.where)
	_, err := server.NewMultipartUpload(p.Context(), s3test.Versioned, p.Name()+"/app.git/killed.bundle", minio.PutObjectOptions{})
	require.NoError(p, err)
	require.Contains(p, p.c.Try(erase...).Stdout, "unfinished upload")

	p.forget("app")
	result := p.c.Try(erase...)
	result.Fails(p, "copies remain")
	require.Contains(p, result.Stdout, "keeps an old version")
	require.NotContains(p, result.Stdout, "unfinished upload")
}

func aPausedRunLosesItsLockAndEnds(p place) {
	work := p.c.NewRepo("app")
	process, wait := p.follow()
	p.awaitText("@follow/checkpoint.json", "swept")
	require.NoError(p, process.Signal(syscall.SIGSTOP))
	work.Commit("first", "a", "1")
	work.Git("push", "origin", "main")
	result := p.c.Try("backup", p.where)
	if result.Code != 0 { // A renewal was on its way.
		result.Fails(p, "another backup is using")
		p.c.Quorate("backup", p.where)
	}
	require.NoError(p, process.Signal(syscall.SIGCONT))
	wait().Fails(p, "another backup has taken over")
	require.Len(p, p.keys("app"), 2)
}
