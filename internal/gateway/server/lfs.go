package server

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"sync"

	"quorate/internal/api/types"
	"quorate/internal/control/clustermap"
	"quorate/internal/gateway"
	"quorate/internal/gateway/githttp"
	"quorate/internal/gateway/handlers"
	"quorate/internal/gateway/lfs"
	"quorate/internal/gateway/region"
	"quorate/internal/gateway/request"
)

// startLFS gives Git LFS the rest of the gateway, and watches and sweeps its store until ctx ends.
func (g *parts) startLFS(ctx context.Context, rest *handlers.Server) {
	g.lfs.EachFork, g.lfs.EachRepo = rest.EachFork, rest.EachRepo
	go g.lfs.Store.KeepWatching(ctx)
	go g.lfs.KeepSweeping(ctx)
}

// joinLFS comes before the gateway describes itself.
func (g *parts) joinLFS(control *clustermap.Client, own *region.Region) {
	g.lfs.Tables.Board = control
	g.lfs.Store.Join(lfs.Membership{
		Control: control, Cluster: fmt.Sprintf("%016x", control.View().Cluster().GetId()), Gateway: g.Config.Name, State: g.Config.State,
		SendsElsewhere: g.Config.LFSURL != "", Leads: own.Leads, HasFiles: g.lfs.HasFiles,
	})
}

// lfsServer is gateway.Services.LFSServer.
func (g *parts) lfsServer(s *gateway.Session) (string, error) {
	server, err := g.Transfers.Repos.LFSServer(s, g.Config.LFSURL)
	switch {
	case server != "" || err != nil:
		return server, err
	case g.Config.LFSStore == "":
		return "", gateway.ErrNoLFS
	}
	return "", nil
}

// pruneFiles is handlers.Options.PruneFiles. Its failure is no refusal, as the prune has applied.
func (g *parts) pruneFiles(ctx context.Context, route gateway.Route) error {
	if err := g.lfs.Prune(ctx, route); err != nil {
		return types.Errorf(http.StatusGatewayTimeout, "its objects are pruned, but its files of Git LFS may not be, so send it again: %v", err)
	}
	return nil
}

// passOnLFS is lfs.Service.PassOn. A follower answers a read itself if it has the repository and a store, which all regions share.
func (g *parts) passOnLFS(own *region.Region, c *lfs.Call, writes bool) (answered bool, _ error) {
	if own.Leads() {
		return false, nil
	}
	call := region.Call{Request: c.Request.Clone(c.Ctx), Content: c.Content, Repo: c.Repo, Reads: !writes}
	call.Header.Set("X-Forwarded-Host", c.Base.Host) // The client must send its transfers here too.
	call.Header.Set("X-Forwarded-Proto", c.Base.Scheme)
	if call.Method == http.MethodPut {
		upload := &lent{reader: c.Body}
		defer upload.takeBack()
		call.Stream = upload
	}
	how := region.Read
	if writes || g.Config.LFSStore == "" {
		how = region.Pass
	}
	answer, err := own.Intercept(call, how)
	if answer == nil {
		if err == nil && g.Config.LFSStore == "" {
			err = gateway.ErrNoLFS
		}
		if err == nil { // The primary may just have told of a revocation.
			err = c.Recheck()
		}
		return false, err
	}
	defer answer.Body.Close()
	record := request.From(c.Ctx)
	if answer.StatusCode >= http.StatusBadRequest {
		gateway.End(record, githttp.RefusalOf(answer, "the primary region answered "+answer.Status, writes))
	}
	maps.Copy(c.Answer.Header(), answer.Header)
	c.Answer.WriteHeader(answer.StatusCode)
	if _, err := io.Copy(c.Answer, answer.Body); err != nil {
		gateway.End(record, cmp.Or(c.Ctx.Err(), err))
		panic(http.ErrAbortHandler) // A cut-off answer must not look whole.
	}
	return true, nil
}

// lent is a client's body in the hands of an HTTP transport, which may go on reading after it has returned an answer.
// By then the server may have given that body's memory to another client.
type lent struct {
	mu     sync.Mutex
	reader io.Reader
}

func (l *lent) Read(p []byte) (int, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.reader == nil {
		return 0, errors.New("the client's request has ended")
	}
	return l.reader.Read(p)
}

func (l *lent) takeBack() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.reader = nil
}
