package clustermap

import (
	"context"
	"net"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/metadata"

	"quorate/internal/auth"
	"quorate/internal/auth/authtest"
	"quorate/internal/config"
	"quorate/internal/consensus/protocol/pb"
	"quorate/internal/consensus/witness"
)

// mockMember is one of three members of control.
type mockMember struct {
	etcdserverpb.UnimplementedMaintenanceServer
	etcdserverpb.UnimplementedClusterServer
	id, term  uint64
	startTerm []string
}

func (m *mockMember) Status(ctx context.Context, _ *etcdserverpb.StatusRequest) (*etcdserverpb.StatusResponse, error) {
	return &etcdserverpb.StatusResponse{RaftTerm: m.term}, grpc.SetHeader(ctx, metadata.MD{witness.StartTermHeader: m.startTerm})
}

func (m *mockMember) MemberList(context.Context, *etcdserverpb.MemberListRequest) (*etcdserverpb.MemberListResponse, error) {
	return &etcdserverpb.MemberListResponse{Header: &etcdserverpb.ResponseHeader{MemberId: m.id}, Members: []*etcdserverpb.Member{{}, {}, {}}}, nil
}

func TestAnAbsenceNeedsAMajorityThatHasRunThroughItsTerm(t *testing.T) {
	const term = 7
	secure, err := auth.TLS(&config.Process{Name: "control1", TLS: authtest.NewCA(t).Files("control1", auth.Control)})
	require.NoError(t, err)
	secure.ServerName = auth.Control.ServerName()
	for name, c := range map[string]struct {
		second *mockMember
		kept   int
	}{
		"both have":                       {&mockMember{term: term, startTerm: []string{"6"}}, 2},
		"an etcd of the operator's":       {&mockMember{term: term}, 1},
		"one has joined a paused leader":  {&mockMember{term: term, startTerm: []string{"7"}}, 1},
		"one has gone on to a later term": {&mockMember{term: term + 1, startTerm: []string{"6"}}, 1},
	} {
		t.Run(name, func(t *testing.T) {
			var endpoints []string
			for _, m := range []*mockMember{{id: 1, term: term, startTerm: []string{"2"}}, c.second} {
				listener, err := net.Listen("tcp", "127.0.0.1:0")
				require.NoError(t, err)
				server := grpc.NewServer(grpc.Creds(credentials.NewTLS(secure)))
				etcdserverpb.RegisterMaintenanceServer(server, m)
				etcdserverpb.RegisterClusterServer(server, m)
				go func() { _ = server.Serve(listener) }()
				t.Cleanup(server.Stop)
				endpoints = append(endpoints, listener.Addr().String())
			}
			link, err := newLink(endpoints, secure)
			require.NoError(t, err)
			report := &Report{Absences: []*pb.Absence{{Node: "node2", ControlTerm: term}, {Node: "node3", ControlTerm: term, Keepers: []string{"node2"}}}}
			(&Client{link: link}).dropUnvouched(t.Context(), stored{report: report, raftTerm: term})
			require.Len(t, report.Absences, c.kept)
		})
	}
}
