package etcd

import (
	"cmp"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"

	"quorate/internal/base/wake"
	"quorate/internal/config"
)

const (
	// askTimeout is how long another member has to answer.
	askTimeout = 2 * time.Second
	retryGap   = 200 * time.Millisecond
)

// admission says how a member without data is to start: with a token if it is a founder, and otherwise
// with the members of the running cluster, in etcd's form NAME=URL.
type admission struct {
	token   string
	members []string
}

// join admits a member that has no data. It must not vote under an identity whose promises it has forgotten.
// So it waits until either the others have given it a new one, or all of them have said that they are empty too.
func join(ctx context.Context, cfg *config.Control, dir string) (a admission, err error) {
	if err := os.MkdirAll(dir, 0o700); err != nil || hasLog(dir) {
		return a, err
	}
	j := joiner{config: cfg}
	if j.founding, err = openFounding(dir); err != nil {
		return a, err
	}
	if j.tls, err = peerTLS(cfg); err != nil {
		return a, err
	}
	j.http = &http.Client{Transport: &http.Transport{TLSClientConfig: j.tls, DisableKeepAlives: true}, Timeout: askTimeout}
	listener, err := tls.Listen("tcp", cfg.PeerListen, j.tls)
	if err != nil {
		return a, err
	}
	mux := http.NewServeMux()
	mux.HandleFunc("GET /members", j.answer)
	server := &http.Server{Handler: mux, ReadHeaderTimeout: askTimeout, ErrorLog: slog.NewLogLogger(slog.Default().Handler(), slog.LevelDebug)}
	// etcd listens on the same port next. Only Serve's return shows it free: if Serve begins late, it closes the listener itself.
	var serving sync.WaitGroup
	serving.Go(func() { _ = server.Serve(listener) })
	defer serving.Wait()
	defer server.Close()

	for wait, warnAt := 20*time.Millisecond, time.Now().Add(3*time.Second); ; wait = min(wait*5/4, time.Second) {
		if a, err = j.try(ctx); err == nil {
			return a, nil
		}
		if time.Now().After(warnAt) {
			slog.Warn("this control has no data, and is waiting to join the others", "reason", err)
			warnAt = time.Now().Add(time.Minute)
		}
		if wake.After(ctx, wait) != nil {
			return a, ctx.Err()
		}
	}
}

type joiner struct {
	config   *config.Control
	founding *founding
	tls      *tls.Config
	http     *http.Client
}

// answer stands in for etcd until that takes the port, and says that there are no members.
func (j joiner) answer(w http.ResponseWriter, r *http.Request) {
	token, err := j.founding.hear(r.Header.Get(foundingHeader))
	if err != nil {
		http.Error(w, err.Error(), http.StatusInternalServerError)
		return
	}
	w.Header().Set(foundingHeader, token)
	_, _ = w.Write([]byte("[]"))
}

func started(m *membership.Member) bool { return len(m.ClientURLs) > 0 }

func (j joiner) try(ctx context.Context) (a admission, obstacle error) {
	a.token, _ = j.founding.hear("") // With nothing to save it cannot fail.
	for name, address := range j.config.Peers {
		if name == j.config.Name {
			continue
		}
		members, token, err := j.ask(ctx, address, a.token)
		switch {
		case err != nil:
			obstacle = fmt.Errorf("%s does not answer: %w", name, err)
		case slices.ContainsFunc(members, started):
			a.members, err = j.enter(ctx)
			return a, err
		case len(members) == 0 && token != a.token: // One that lists members has begun already, after hearing this one's token.
			_, err = j.founding.hear(token)
			obstacle = cmp.Or(err, fmt.Errorf("%s has not agreed on a founding", name))
		}
	}
	if now, _ := j.founding.hear(""); now != a.token { // Those that have begun may have done so on that one.
		return a, errors.New("another control has proposed a founding meanwhile")
	}
	return a, obstacle
}

func (j joiner) ask(ctx context.Context, address, own string) (members []*membership.Member, token string, err error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "https://"+address+"/members", nil)
	if err != nil {
		return nil, "", err
	}
	request.Header.Set(foundingHeader, own)
	response, err := j.http.Do(request)
	if err != nil {
		return nil, "", err
	}
	defer response.Body.Close()
	err = json.NewDecoder(response.Body).Decode(&members)
	return members, response.Header.Get(foundingHeader), err
}

// enter has the others expect this member under a new identity, and returns all members.
func (j joiner) enter(ctx context.Context) (members []string, _ error) {
	others := others(j.config)
	if len(others) == 0 {
		return nil, errors.New("controls lists no other member")
	}
	// If this one is down, a later try finds another.
	conn, err := dial(others[rand.IntN(len(others))], j.tls)
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	all, err := j.addLearner(ctx, etcdserverpb.NewClusterClient(conn))
	for _, m := range all {
		name := fmt.Sprint("member-", m.ID) // One that has not started has no name, and etcd needs only this one's.
		if j.isSelf(m) {
			name = j.config.Name
		}
		members = append(members, name+"="+m.PeerURLs[0])
	}
	return members, err
}

func (j joiner) peerURLs() []string { return []string{"https://" + j.config.Peers[j.config.Name]} }

func (j joiner) isSelf(m *etcdserverpb.Member) bool {
	return m.Name == j.config.Name || slices.Equal(m.PeerURLs, j.peerURLs())
}

// addLearner replaces this member's last identity, if it had one, and returns all members. A learner does not count
// toward the majority, so one that is added and then fails to start, or cannot be reached, costs the others nothing.
func (j joiner) addLearner(ctx context.Context, cluster etcdserverpb.ClusterClient) ([]*etcdserverpb.Member, error) {
	list, err := cluster.MemberList(ctx, &etcdserverpb.MemberListRequest{Linearizable: true})
	if err != nil {
		const advice = "the others have no majority; if they never will, stop them and empty their data too, and the nodes will rebuild it"
		return nil, errors.Join(errors.New(advice), err)
	}
	addresses := slices.Collect(maps.Values(j.config.Peers))
	for _, m := range list.Members {
		if !m.IsLearner && j.config.Peers[m.Name] == "" && !slices.Contains(addresses, strings.TrimPrefix(m.PeerURLs[0], "https://")) {
			return nil, fmt.Errorf("peers lacks the member %q at %s; a replacement keeps the name of the member it replaces",
				m.Name, m.PeerURLs[0])
		}
	}
	for _, m := range list.Members {
		if !j.isSelf(m) {
			continue
		}
		if len(m.ClientURLs) == 0 && slices.Equal(m.PeerURLs, j.peerURLs()) {
			return list.Members, nil // It is expected, and has never run.
		}
		slog.Info("this control lost its data, and is joining the others afresh")
		if _, err := cluster.MemberRemove(ctx, &etcdserverpb.MemberRemoveRequest{ID: m.ID}); err != nil {
			return nil, err
		}
	}
	added, err := cluster.MemberAdd(ctx, &etcdserverpb.MemberAddRequest{PeerURLs: j.peerURLs(), IsLearner: true})
	return added.GetMembers(), err
}

// awaitVote returns once the member is in touch with the others and votes, or ctx has ended.
// A learner asks for its vote until it has caught up.
func awaitVote(ctx context.Context, server *etcdserver.EtcdServer) {
	select {
	case <-server.ReadyNotify():
	case <-ctx.Done():
	}
	for ctx.Err() == nil && server.IsLearner() {
		attempt, cancel := context.WithTimeout(ctx, askTimeout)
		_, err := server.PromoteMember(attempt, uint64(server.MemberID()))
		cancel()
		if err != nil {
			slog.Info("this control does not vote yet", "reason", err)
		}
		_ = wake.After(ctx, retryGap)
	}
}
