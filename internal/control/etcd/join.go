package etcd

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"os"
	"slices"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/embed"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"

	"quorate/internal/auth"
	"quorate/internal/config"
	"quorate/internal/wake"
)

// askTimeout is how long another member has to answer.
const askTimeout = 2 * time.Second

// join returns how etcd should start. A member with no data must not vote under
// an identity whose promises it has forgotten. So it waits until either the
// others have given it a new one, or all of them have said that they are empty too.
func join(ctx context.Context, cfg *config.Control, dir string) (state string, err error) {
	if err := os.MkdirAll(dir, 0o700); err != nil || wal.Exist(datadir.ToWALDir(dir)) || len(cfg.Peers) == 1 {
		return embed.ClusterStateFlagNew, err
	}
	both, err := auth.TLS(&cfg.Process)
	if err != nil {
		return "", err
	}
	both.ServerName = auth.Control.ServerName()
	listener, err := tls.Listen("tcp", cfg.PeerListen, both)
	if err != nil {
		return "", err
	}
	// Until etcd takes the port, answer its peers' question about members with none.
	mux := http.NewServeMux()
	mux.HandleFunc("GET /members", func(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write([]byte("[]")) })
	server := &http.Server{Handler: mux, ReadHeaderTimeout: askTimeout, ErrorLog: slog.NewLogLogger(slog.Default().Handler(), slog.LevelDebug)}
	go func() { _ = server.Serve(listener) }()
	defer listener.Close()
	defer server.Close()

	j := joiner{cfg, both, &http.Client{Transport: &http.Transport{TLSClientConfig: both, DisableKeepAlives: true}, Timeout: askTimeout}}
	for wait, warnAt := 20*time.Millisecond, time.Now().Add(3*time.Second); ; wait = min(wait*5/4, time.Second) {
		state, err = j.try(ctx)
		if err == nil {
			return state, nil
		}
		if time.Now().After(warnAt) {
			slog.Warn("this control has no data, and is waiting to join the others", "reason", err)
			warnAt = time.Now().Add(time.Minute)
		}
		if wake.After(ctx, wait) != nil {
			return "", ctx.Err()
		}
	}
}

type joiner struct {
	config *config.Control
	tls    *tls.Config
	http   *http.Client
}

func started(m *membership.Member) bool { return len(m.ClientURLs) > 0 }

func (j joiner) try(ctx context.Context) (state string, err error) {
	var silent error
	for name, address := range j.config.Peers {
		if name == j.config.Name {
			continue
		}
		members, err := j.ask(ctx, address)
		if err != nil {
			silent = fmt.Errorf("%s does not answer: %w", name, err)
		} else if slices.ContainsFunc(members, started) {
			return embed.ClusterStateFlagExisting, j.replace(ctx)
		}
	}
	return embed.ClusterStateFlagNew, silent
}

func (j joiner) ask(ctx context.Context, address string) (members []*membership.Member, err error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "https://"+address+"/members", nil)
	if err != nil {
		return nil, err
	}
	response, err := j.http.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	return members, json.NewDecoder(response.Body).Decode(&members)
}

// replace has the others forget this member's last identity, and expect a new one.
func (j joiner) replace(ctx context.Context) error {
	others := slices.DeleteFunc(slices.Clone(j.config.Controls), func(address string) bool { return address == j.config.Advertise })
	if len(others) == 0 {
		return errors.New("controls lists no other member")
	}
	// If this one is down, a later try finds another.
	conn, err := grpc.NewClient("passthrough:///"+others[rand.IntN(len(others))], grpc.WithNoProxy(),
		grpc.WithTransportCredentials(credentials.NewTLS(j.tls)))
	if err != nil {
		return err
	}
	defer conn.Close()
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	cluster := etcdserverpb.NewClusterClient(conn)
	list, err := cluster.MemberList(ctx, &etcdserverpb.MemberListRequest{Linearizable: true})
	if err != nil {
		return errors.Join(errors.New("the others have no majority; if they never will, stop them and empty their data too, and the nodes will rebuild it"), err)
	}
	self := []string{"https://" + j.config.Peers[j.config.Name]}
	isSelf := func(m *etcdserverpb.Member) bool { return m.Name == j.config.Name || slices.Equal(m.PeerURLs, self) }
	if n := len(slices.DeleteFunc(slices.Clone(list.Members), isSelf)); n != len(j.config.Peers)-1 {
		return fmt.Errorf("control has %d other members and peers lists %d; a replacement keeps the name of the member it replaces", n, len(j.config.Peers)-1)
	}
	for _, m := range list.Members {
		if !isSelf(m) {
			continue
		}
		if len(m.ClientURLs) == 0 && slices.Equal(m.PeerURLs, self) {
			return nil // It is expected, and has never run.
		}
		slog.Info("this control lost its data, and is joining the others afresh")
		if _, err := cluster.MemberRemove(ctx, &etcdserverpb.MemberRemoveRequest{ID: m.ID}); err != nil {
			return err
		}
	}
	_, err = cluster.MemberAdd(ctx, &etcdserverpb.MemberAddRequest{PeerURLs: self})
	return err
}
