//go:build otherclients

package bucket_test

import (
	"errors"
	"fmt"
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
}
