package smart

import (
	"crypto/x509"
	"maps"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"quorate/internal/git/wire"
	"quorate/internal/tools/bench/content"
)

func TestSinceAndValueAgreeWithMaps(t *testing.T) {
	names := rapid.SampledFrom([]string{"refs/heads/a", "refs/heads/a-b", "refs/heads/ab", "refs/heads/main", "refs/tags/a", "refs/tags/b"})
	ids := rapid.SampledFrom([]content.ID{{1}, {2}, {19: 1}})
	draw := func(t *rapid.T) (map[string]content.ID, Listing) {
		refs := rapid.MapOf(names, ids).Draw(t, "refs")
		order := slices.Sorted(maps.Keys(refs))
		order = slices.Insert(order, rapid.IntRange(0, len(order)).Draw(t, "at"), rapid.SampledFrom([]string{".have", "HEAD symref-target:refs/heads/main", "refs/tags/a^{}"}).Draw(t, "other"))
		if rapid.Bool().Draw(t, "unsorted") {
			order = rapid.Permutation(order).Draw(t, "order")
		}
		var listing []byte
		capabilities := ""
		if rapid.Bool().Draw(t, "advertisement") {
			listing, capabilities = append(wire.Append(nil, "# service=git-receive-pack\n"), wire.FlushPacket...), "\x00atomic quiet"
		}
		for _, name := range order {
			id := refs[name]
			listing, capabilities = wire.AppendID(listing, "", id[:], " ", name, capabilities, "\n"), ""
		}
		return refs, append(listing, wire.FlushPacket...)
	}
	rapid.Check(t, func(t *rapid.T) {
		refs, before := draw(t)
		want, after := draw(t)
		for _, u := range after.Since(before) {
			require.Equal(t, refs[u.Ref], u.Old)
			require.NotEqual(t, u.Old, u.New)
			if refs[u.Ref] = u.New; u.New.IsZero() {
				delete(refs, u.Ref)
			}
		}
		require.Equal(t, want, refs)
		name := names.Draw(t, "name")
		require.Equal(t, want[name], after.Value(name))
	})
}

func session(t *testing.T, urls ...string) *Session {
	client, err := New(urls, "token", nil)
	require.NoError(t, err)
	s := client.Begin(time.Now().Add(time.Minute))
	t.Cleanup(func() { s.End(); client.Close() })
	return s
}

func serve(t *testing.T, handler http.HandlerFunc) *httptest.Server {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	return server
}

func TestWhatAPusherIsTold(t *testing.T) {
	report := func(lines ...string) http.HandlerFunc {
		data := wire.Append(nil, "unpack ok\n")
		for _, line := range lines {
			data = wire.Append(data, line, "\n")
		}
		return func(w http.ResponseWriter, _ *http.Request) {
			_, _ = w.Write(append(wire.AppendBand([]byte(wire.KeepAlive), wire.BandData, append(data, wire.FlushPacket...)), wire.FlushPacket...))
		}
	}
	for name, c := range map[string]struct {
		handler http.HandlerFunc
		want    Outcome
	}{
		"ok for all":     {report("ok refs/a", "ok refs/b"), Acknowledged},
		"a lost race":    {report("ng refs/a atomic push failed", "ng refs/b cannot lock ref 'refs/b': reference already exists (stale info)"), Lost},
		"another reason": {report("ng refs/a no quorum", "ng refs/b atomic push failed"), Refused},
		"half a report":  {report("ok refs/a"), Unknown},
		"overload":       {func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusServiceUnavailable) }, Refused},
		"a bad gateway":  {func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusBadGateway) }, Unknown},
		"a side-band error": {func(w http.ResponseWriter, _ *http.Request) {
			_, _ = w.Write(wire.AppendBand(nil, wire.BandError, []byte("fetch and look")))
		}, Unknown},
		"a closed connection": {func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }, Unknown},
	} {
		t.Run(name, func(t *testing.T) {
			updates := []Update{{Ref: "refs/a", Old: content.ID{1}}, {Ref: "refs/b", Old: content.ID{1}}}
			require.Equal(t, c.want, session(t, serve(t, c.handler).URL).Push("r", updates).Outcome)
			require.Equal(t, []bool{false, c.want == Lost}, []bool{updates[0].Stale, updates[1].Stale})
		})
	}
}

func TestMovesOnFromAGatewayThatFails(t *testing.T) {
	failing := serve(t, func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) })
	sound := serve(t, func(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write([]byte(wire.FlushPacket)) })
	for _, s := range []*Session{session(t, failing.URL, sound.URL), session(t, sound.URL, failing.URL)} {
		_, err := s.List("r", nil)
		require.NoError(t, err)
	}
}

func TestACertificateMustBeTrustedAndNameTheGateway(t *testing.T) {
	server := httptest.NewTLSServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	defer server.Close()
	trusting := x509.NewCertPool()
	trusting.AddCert(server.Certificate())
	pingTwice := func(url string, roots *x509.CertPool) (err error) {
		client, err := New([]string{url}, "token", roots)
		require.NoError(t, err)
		for range 2 {
			s := client.Connect(time.Now().Add(time.Minute))
			err = s.Ping()
			s.End()
		}
		return err
	}
	require.NoError(t, pingTwice(server.URL, trusting))
	require.ErrorContains(t, pingTwice(server.URL, x509.NewCertPool()), "unknown authority")
	require.ErrorContains(t, pingTwice(strings.Replace(server.URL, "127.0.0.1", "localhost", 1), trusting), "not localhost")
}
