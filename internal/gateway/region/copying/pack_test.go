package copying

import (
	"context"
	"crypto/sha256"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/gateway/region/link"
	"quorate/internal/gateway/region/regionpb"
)

// downloadOver reads a pack over a link that passes five bytes of each answer, and then does as fail does. It counts the bytes that crossed.
func downloadOver(t *testing.T, packOf func(try int) string, fail func(context.Context) error) (got string, crossed int, _ error) {
	tries := 0
	d := &download{ctx: t.Context(), question: new(regionpb.PackRequest), hash: sha256.New(), idleTime: 10 * time.Minute}
	d.ask = func(ctx context.Context, q *regionpb.PackRequest) (*http.Response, error) {
		tries++
		w, pack := httptest.NewRecorder(), packOf(tries)
		if pack == "" {
			return nil, link.ErrCutOff
		}
		if sendRest(w, q, func(each func([]byte) error) error {
			for piece := range slices.Chunk([]byte(pack), 3) {
				if err := each(piece); err != nil {
					return err
				}
			}
			return nil
		}) != nil {
			w.WriteHeader(http.StatusConflict)
		}
		response := w.Result()
		if crossed += min(w.Body.Len(), 5); w.Body.Len() > 5 {
			from, to := io.Pipe()
			go func() {
				_, _ = to.Write(w.Body.Bytes()[:5])
				to.CloseWithError(fail(ctx))
			}()
			response.Body = from
		}
		return response, nil
	}
	defer d.hangUp()
	data, err := io.ReadAll(d)
	return string(data), crossed, err
}

func TestAPackGoesOnFromWhereItsLinkBrokeOrStalled(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const pack = "the bytes of a whole pack!"
		breaks := func(context.Context) error { return io.ErrUnexpectedEOF }
		stalls := func(ctx context.Context) error { <-ctx.Done(); return ctx.Err() }
		for _, fail := range []func(context.Context) error{breaks, stalls} {
			got, crossed, err := downloadOver(t, func(int) string { return pack }, fail)
			require.NoError(t, err)
			require.Equal(t, pack, got)
			require.Len(t, pack, crossed)
		}
		for later, wanted := range map[string]error{"other bytes of the same objects": errOtherPack, "": link.ErrCutOff} {
			_, _, err := downloadOver(t, func(try int) string { return []string{pack, later}[min(try-1, 1)] }, breaks)
			require.ErrorIs(t, err, wanted)
		}
	})
}
