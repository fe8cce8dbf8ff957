package node

import (
	"context"
	"errors"
	"io"
	"net"
	"slices"
	"sync"
	"time"

	"quorate/internal/control/clustermap"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

const (
	// knockTimeout lets TCP send a lost SYN again.
	knockTimeout = 2 * time.Second
	// A peer that takes hangUpTimeout over so little cannot help a push in time.
	hangUpTimeout = time.Second
)

// awaitTurn holds back a node that starts together with many others, while its groups serve without it. It gives up its place if ctx ends.
func (p *process) awaitTurn(ctx context.Context) {
	if len(p.control.View().Disks()) <= clustermap.StartsAtOnce || p.firstDisk != 0 {
		return
	}
	place, leave := context.WithCancel(ctx)
	wait := p.control.TakeTurn(place, p.cfg.Name)
	if wait > 0 {
		p.log.Info("waiting for its turn, as many nodes are starting", "for", wait)
	}
	if p.control.AwaitTurn(ctx, p.cfg.Name, wait, func() bool { return isNeeded(ctx, p.control.Map(), p.cfg.Name, p.control.Address) }) {
		context.AfterFunc(ctx, leave)
	} else {
		leave()
	}
}

// isNeeded reports whether one of a node's groups has no majority without it. It only sees who listens, as handshakes are what the wait spares the peers.
func isNeeded(ctx context.Context, groups *protocol.Map, self string, address func(node string) string) bool {
	var listening sync.Map
	var knocking sync.WaitGroup
	for peer := range groups.Shared(self) {
		knocking.Go(func() {
			if knock(ctx, address(peer)) {
				listening.Store(peer, true)
			}
		})
	}
	knocking.Wait()
	return slices.ContainsFunc(groups.GroupsOf(self), func(group uint32) bool {
		return !protocol.HasMajority(groups.Config(group), func(m *pb.Member) bool {
			_, listens := listening.Load(m.Node)
			return listens
		})
	})
}

// knock reports whether a peer hangs up on a caller that says nothing. That it connects shows too little: the kernel does that for a paused or starved process too.
func knock(ctx context.Context, address string) bool {
	conn, err := (&net.Dialer{Timeout: knockTimeout}).DialContext(ctx, "tcp", address)
	if err != nil {
		return false
	}
	defer conn.Close()
	tcp, ok := conn.(*net.TCPConn)
	if !ok || errors.Join(tcp.SetDeadline(time.Now().Add(hangUpTimeout)), tcp.CloseWrite()) != nil {
		return false
	}
	_, err = io.Copy(io.Discard, tcp)
	return err == nil
}
