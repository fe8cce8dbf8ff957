//go:build otherclients

package bucket_test

import (
	"errors"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/minio/minio-go/v7"
	"github.com/stretchr/testify/require"

	"quorate/internal/base/bucket"
	"quorate/internal/tools/s3test"
)

func TestAnS3Bucket(t *testing.T) {
	server := s3test.Start(t)
	for name, test := range contract {
		for _, kind := range []string{s3test.Plain, s3test.Versioned} {
			t.Run(kind+"-"+name, func(t *testing.T) { test(t, "s3://"+kind+"/"+name) })
		}
	}
	t.Run("a-large-file-goes-in-parts", func(t *testing.T) {
		b, large := open(t, "s3://"+s3test.Plain), strings.Repeat("0123456789", 7<<20)
		require.NoError(t, b.Claim(t.Context(), ".", func(view bucket.Bucket) error { return view.Put(t.Context(), ".", text("large", large)) }))
		require.True(t, large == read(t, b, "large"))
		require.Empty(t, list(t, b, "@uploads"))
	})
	t.Run("a-listing-has-every-page", func(t *testing.T) {
		b := open(t, "s3://"+s3test.Plain+"/pages/")
		for i := range 1001 {
			require.NoError(t, b.Put(t.Context(), fmt.Sprint(i), text("file", "")))
		}
		require.Len(t, list(t, b, "."), 1001)
	})
	t.Run("remnants-are-found-and-destroyed", func(t *testing.T) {
		b, ctx := open(t, "s3://"+s3test.Versioned+"/remnants"), t.Context()
		for _, name := range []string{"removed", "replaced", "replaced", "kept"} {
			require.NoError(t, b.Put(ctx, "app", text(name, name)))
		}
		require.NoError(t, b.Remove(ctx, "app/removed"))
		_, err := server.NewMultipartUpload(ctx, s3test.Versioned, "remnants/app/unfinished", minio.PutObjectOptions{})
		require.NoError(t, err)
		destroy := func() (keys []string) {
			versions, versionsErr := b.OldVersions(ctx, "ap")
			uploads, err := b.Uploads(ctx, "ap")
			require.NoError(t, errors.Join(versionsErr, err))
			for _, remnant := range append(versions, uploads...) {
				require.NoError(t, remnant.Destroy(ctx))
				keys = append(keys, remnant.Key)
			}
			return keys
		}
		require.ElementsMatch(t, []string{"app/removed", "app/replaced", "app/unfinished"}, destroy())
		require.Empty(t, destroy())
		require.ElementsMatch(t, []string{"replaced", "kept"}, list(t, b, "app"))
	})
	for name, test := range map[string]func(*testing.T, minio.Core){
		"ceph-takes-only-bare-etags":     worksWithBareETags,
		"an-unfit-server-is-refused":     refusesUnfitServers,
		"minio-hides-unfinished-uploads": findsHiddenUploads,
		"the-lock-leaves-no-versions":    leavesNoVersions,
	} {
		t.Run(name, func(t *testing.T) { test(t, server) })
	}
}

// rewrite replaces a file in a claim.
func rewrite(t *testing.T, b bucket.Bucket, name, contents string) {
	require.NoError(t, b.Claim(t.Context(), ".", func(view bucket.Bucket) error {
		_, _ = bucket.ReadFile(t.Context(), view, name)
		return view.Put(t.Context(), ".", text(name, contents))
	}))
}

// whileLocked is one run of a writer.
func whileLocked(t *testing.T, location string, do func(bucket.Bucket)) {
	b, err := bucket.Open(location)
	require.NoError(t, err)
	defer b.Close()
	require.NoError(t, b.Lock(t.Context()))
	do(b)
}

func worksWithBareETags(t *testing.T, server minio.Core) {
	s3test.UseWith(t, server, s3test.CephETags)
	for _, run := range []string{"first", "second"} {
		whileLocked(t, "s3://"+s3test.Plain+"/ceph", func(b bucket.Bucket) {
			rewrite(t, b, "file", run)
			require.Equal(t, run, read(t, b, "file"))
		})
		require.Equal(t, "free\n", read(t, open(t, "s3://"+s3test.Plain+"/ceph"), "@lock"))
	}
}

func refusesUnfitServers(t *testing.T, server minio.Core) {
	refuses := func(header string) s3test.Quirk {
		return s3test.Refuses(http.StatusPreconditionFailed, minio.PreconditionFailed, func(r *http.Request) bool { return r.Header.Get(header) != "" })
	}
	deletes := func(r *http.Request) bool { return r.Method == http.MethodDelete }
	for cause, quirk := range map[string]s3test.Quirk{
		"with If-Match":      refuses("If-Match"),
		"with If-None-Match": refuses("If-None-Match"),
		"be deleted":         s3test.Refuses(http.StatusForbidden, minio.AccessDenied, deletes),
	} {
		s3test.UseWith(t, server, quirk)
		b := open(t, "s3://"+s3test.Plain+"/unfit")
		require.ErrorContains(t, b.Lock(t.Context()), cause)
		require.NotContains(t, list(t, b, "."), "@lock", "the next run would be told of another")
	}
}

func findsHiddenUploads(t *testing.T, server minio.Core) {
	ctx, location := t.Context(), "s3://"+s3test.Plain+"/minio"
	destroy := func() (keys []string) {
		uploads, err := open(t, location).Uploads(ctx, "app/")
		require.NoError(t, err)
		for _, upload := range uploads {
			require.NoError(t, upload.Destroy(ctx))
			keys = append(keys, upload.Key)
		}
		return keys
	}
	for _, key := range []string{"minio/app/of-an-earlier-release", "minio/other/file", "minio2/app/file"} {
		_, err := server.NewMultipartUpload(ctx, s3test.Plain, key, minio.PutObjectOptions{})
		require.NoError(t, err)
	}
	s3test.UseWith(t, server, s3test.MinIOUploads(false))
	require.Equal(t, []string{"app/of-an-earlier-release"}, destroy())

	ofAnUpload := func(r *http.Request) bool { return r.URL.Query().Has("uploadId") }
	s3test.UseWith(t, server, s3test.Refuses(http.StatusForbidden, minio.AccessDenied, ofAnUpload))
	require.Error(t, open(t, location).Put(ctx, "app", text("large", strings.Repeat("0123456789", 7<<20))))
	s3test.UseWith(t, server, s3test.MinIOUploads(true))
	require.Equal(t, []string{"app/large"}, destroy())
	require.Empty(t, destroy())

	left, err := server.ListMultipartUploads(ctx, s3test.Plain, "minio", "", "", "", 100)
	require.NoError(t, err)
	require.Len(t, left.Uploads, 2, "those of others")
}

func leavesNoVersions(t *testing.T, server minio.Core) {
	for _, run := range []string{"first", "second", "third"} {
		whileLocked(t, "s3://"+s3test.Versioned+"/lock", func(b bucket.Bucket) {
			b.KeepNoVersions("checkpoint")
			rewrite(t, b, "checkpoint", run)
			rewrite(t, b, "manifest", run)
			require.Equal(t, run, read(t, b, "checkpoint"))
		})
	}
	var stored []string
	for found := range server.ListObjectsIter(t.Context(), s3test.Versioned, minio.ListObjectsOptions{Prefix: "lock/", WithVersions: true}) {
		require.NoError(t, found.Err)
		stored = append(stored, found.Key)
	}
	require.ElementsMatch(t, []string{"lock/@lock", "lock/checkpoint", "lock/manifest", "lock/manifest", "lock/manifest"}, stored)
}
