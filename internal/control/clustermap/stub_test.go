package clustermap_test

import (
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"net"
	"os"
	"os/signal"
	"path/filepath"
	"slices"
	"sort"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"google.golang.org/grpc"

	"quorate/internal/api/types"
	"quorate/internal/auth"
	"quorate/internal/config"
	"quorate/internal/control/clustermap"
	"quorate/internal/protocol"
	"quorate/internal/protocol/health"
	"quorate/internal/protocol/pb"
	"quorate/internal/services/inspect"
	"quorate/internal/services/inspect/inspectpb"
	"quorate/internal/services/streams"
	"quorate/internal/transport"
)

// stubHost is a process that runs the stubs from First up to End, for BenchmarkFleet.
type stubHost struct {
	Dir, State        string
	Control           config.Process
	First, End, Repos int
	// busy has every stub's watermark rise between reports.
	busy atomic.Bool
}

// stub has a node's real connections to control and to the gateways, and follows the map. It stores
// nothing: it is always current, lists the names that hash to its first groups, and ends each stage of a move at once.
type stub struct {
	inspect.Service
	host    *stubHost
	node    *clustermap.Node
	control *clustermap.Client
	network *transport.Transport
	groups  []uint32
	peers   []string
	// repos has the numbers of its repositories, in order.
	repos []uint32
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func stubName(number int) string    { return fmt.Sprint("stub", number) }
func isStub(node string) bool       { return strings.HasPrefix(node, "stub") }
func repoName(number uint32) string { return fmt.Sprintf("org/r%08d", number) }

func (h *stubHost) run() {
	pushes := make(chan os.Signal, 1)
	signal.Notify(pushes, syscall.SIGUSR1)
	h.Control.State = h.State
	shared := must(clustermap.Connect(&h.Control, types.Process{}))
	must(0, shared.Ready(context.Background()))
	stubs := map[string]*stub{}
	for number := h.First; number < h.End; number++ {
		stubs[stubName(number)] = &stub{host: h, node: shared.View().Node(stubName(number))}
	}
	holders := make([][]*stub, shared.Map().Groups())
	for group, c := range shared.View().Configs() {
		for _, m := range c.Members {
			if s := stubs[m.Node]; s != nil {
				holders[group], s.groups, s.peers = append(holders[group], s), append(s.groups, c.Group), append(s.peers, protocol.NodesOf(c)...)
			}
		}
	}
	for number := range uint32(h.Repos) {
		for _, s := range holders[shared.Map().Group(repoName(number))] {
			s.repos = append(s.repos, number)
		}
	}
	pem := must(os.ReadFile(filepath.Join(h.Dir, "keys", "authority.pem")))
	authority := must(auth.OpenAuthority(auth.KeyPair{Cert: pem, Key: pem}))
	for name, s := range stubs {
		s.start(must(shared.OpenSharing()), h.certify(authority, name))
	}
	<-pushes
	h.busy.Store(true)
	select {}
}

func (h *stubHost) certify(authority *auth.Authority, name string) *tls.Config {
	pair, file := must(authority.Issue(auth.Identity{Name: name, Role: auth.Node})), filepath.Join(h.State, name)
	must(0, os.WriteFile(file, append(pair.Cert, pair.Key...), 0o600))
	return must(auth.TLS(&config.Process{Name: name, TLS: config.TLS{CA: h.Control.TLS.CA, Cert: file, Key: file}}))
}

func (s *stub) start(control *clustermap.Client, keys *tls.Config) {
	name := s.node.Info.Name
	s.peers = slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(s.peers))), func(peer string) bool { return peer == name })
	s.control, s.ControlTables = control, func(digest uint64, offered []byte) []byte {
		return control.Tables(clustermap.Voter{
			Peer: protocol.Peer{Node: name, Disk: s.node.Disk}, Trusted: func() bool { return false }, Met: func(*pb.Member) bool { return false },
		}, digest, offered)
	}
	patience := health.Defaults()
	patience.DownAfter = 15 * time.Second // It then keeps a silent connection for as long as a node with many peers does.
	s.network = transport.New(transport.Options{
		Name: name, TLS: keys, Address: func(string) string { return "" }, Receive: s.receive, Health: patience, Log: slog.New(slog.DiscardHandler),
		Watermark: func() *pb.Watermark { return &pb.Watermark{Disk: s.node.Disk, Starts: 1} },
	})
	port := s.network.Listen(must(net.Listen("tcp", s.node.Info.Address)))
	go func() { panic(streams.NewServer(s).Serve(port)) }()
	s.network.SetServing(true)
	control.Map().GroupsOf(name) // The first call walks the map, which the stubs share.
	go s.keepReporting()
}

func (s *stub) keepReporting() {
	usage := &clustermap.Usage{Repositories: uint64(len(s.repos)), FreeBytes: 1 << 39, TotalBytes: 1 << 40}
	watermark := &pb.Watermark{Disk: s.node.Disk, Starts: 1}
	for gap := time.Duration(0); ; time.Sleep(gap) {
		if s.host.busy.Load() {
			watermark.Writes++
		}
		usage.Groups = s.control.Map().GroupsOf(s.node.Info.Name)
		usage.GroupSizes = slices.Repeat([]uint32{uint32(len(s.repos) / len(s.groups))}, len(usage.Groups))
		ctx, cancel := context.WithTimeout(context.Background(), time.Second+s.control.View().Rush())
		if gap = 3 * time.Second; !s.control.MaySkipReport(watermark, usage) && s.control.Report(ctx, s.node.Info, watermark, usage) != nil {
			gap = time.Second
		}
		if moving := s.moving(); len(moving) > 0 {
			_ = s.control.Moved(ctx, moving) // The next round tries again.
		}
		cancel()
	}
}

// moving returns the moving groups in which this is the first stub.
func (s *stub) moving() (configs []*pb.Config) {
	for _, group := range s.control.Map().GroupsOf(s.node.Info.Name) {
		if c, nodes := s.control.Map().ConfigAndNodes(group); protocol.IsMoving(c) && nodes[max(slices.IndexFunc(nodes, isStub), 0)] == s.node.Info.Name {
			configs = append(configs, c)
		}
	}
	return configs
}

func (s *stub) receive(from protocol.Peer, m *pb.Message) {
	switch m.Body.(type) {
	case *pb.Message_Survey:
		surveyed := &pb.Surveyed{Disk: s.node.Disk}
		if m.GetSurvey().GetOnlyDigests() {
			surveyed.Peers, surveyed.SharedDigests = s.peers, make([]uint64, len(s.peers))
		}
		s.network.Send(from.Node, protocol.AnswerTo(m, &pb.Message_Surveyed{Surveyed: surveyed}))
	case *pb.Message_Compare:
		s.network.Send(from.Node, protocol.AnswerTo(m, &pb.Message_Listed{Listed: &pb.Listed{}}))
	}
}

func (s *stub) Register(r grpc.ServiceRegistrar) { inspectpb.RegisterInspectServer(r, s) }

// List leaves out the groups that have moved, as their new members hold nothing.
func (s *stub) List(_ context.Context, request *inspectpb.ListRequest) (*inspectpb.Repos, error) {
	groups := s.control.Map()
	page := &inspectpb.Repos{Disk: s.node.Disk, Groups: groups.GroupsOf(s.node.Info.Name)}
	page.Versions = make([]uint64, len(page.Groups))
	first := sort.Search(len(s.repos), func(i int) bool { return repoName(s.repos[i]) > request.After })
	for i := first; i < len(s.repos) && len(page.Items) < int(request.Limit); i++ {
		if name := repoName(s.repos[i]); groups.Config(groups.Group(name)).Version == 1 {
			page.Items = append(page.Items, &inspectpb.Repo{Name: name, State: &pb.State{Position: 2, Meta: &pb.Meta{Generation: 1, Head: "refs/heads/main"}}})
		}
	}
	return page, nil
}
