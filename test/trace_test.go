package test

import (
	"context"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	collect "go.opentelemetry.io/proto/otlp/collector/trace/v1"
	"google.golang.org/grpc"

	"quorate/test/harness"
)

// collector notes which process has sent which span of each trace.
type collector struct {
	collect.UnimplementedTraceServiceServer
	spans sync.Map
}

func (c *collector) Export(_ context.Context, batch *collect.ExportTraceServiceRequest) (*collect.ExportTraceServiceResponse, error) {
	for _, resource := range batch.ResourceSpans {
		var service string
		for _, attribute := range resource.Resource.Attributes {
			if attribute.Key == "service.name" {
				service = attribute.Value.GetStringValue()
			}
		}
		for _, scope := range resource.ScopeSpans {
			for _, span := range scope.Spans {
				c.spans.Store(fmt.Sprintf("%x %s %s", span.TraceId, service, span.Name), true)
			}
		}
	}
	return &collect.ExportTraceServiceResponse{}, nil
}

func TestAClientsTraceGoesOnThroughTheGatewayAndTheNodes(t *testing.T) {
	t.Parallel()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server, got := grpc.NewServer(), &collector{}
	collect.RegisterTraceServiceServer(server, got)
	go func() { _ = server.Serve(listener) }()
	defer server.Stop()

	c, traced := harness.Start(t), []string{"gateway1", "node1", "node2", "node3"}
	c.Stop(traced...)
	for _, name := range traced {
		path := filepath.Join(c.Dir, "config", name, "config.toml")
		text, err := os.ReadFile(path)
		require.NoError(t, err)
		text = regexp.MustCompile(`(?m)^# endpoint = .*`).ReplaceAll(text, []byte("endpoint = 'http://"+listener.Addr().String()+"'"))
		require.NoError(t, os.WriteFile(path, text, 0o600))
	}
	c.Up()
	const id = "4bf92f3577b34da6a3ce929d0e0e4736"
	work := c.NewRepo("app")
	work.Commit("one", "file", "text")
	work.Git("-c", "http.extraHeader=traceparent: 00-"+id+"-00f067aa0ba902b7-01", "push", c.Remote(0, "app"), "main")
	c.Stop(traced...) // Each sends what it has.
	for _, span := range []string{"gateway advertise_push", "gateway locate", "gateway push", "gateway commit", "node coordinate", "node vote", "node record"} {
		_, sent := got.spans.Load(id + " quorate-" + span)
		require.True(t, sent, span)
	}
	log, err := os.ReadFile(c.Process("gateway1").Log)
	require.NoError(t, err)
	require.Regexp(t, "msg=push .*trace="+id, string(log))
}

func TestCheckReadsEveryFileThatAStartWould(t *testing.T) {
	t.Parallel()
	dir := filepath.Join(t.TempDir(), "cluster")
	harness.Run(t, nil, "init", "--dir", dir, "db1", "db2", "db3").OK(t)
	folder := filepath.Join(dir, "config", "db1", "gateway1")
	check := func() harness.Result {
		return harness.Run(t, nil, "gateway", "--check", "--config", filepath.Join(folder, "config.toml"))
	}
	check().OK(t)
	files, err := filepath.Glob(filepath.Join(folder, "*"))
	require.NoError(t, err)
	require.Greater(t, len(files), 5)
	for _, file := range files {
		sound, err := os.ReadFile(file)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(file, sound[:len(sound)/2], 0o600))
		if filepath.Ext(file) != ".toml" {
			check().Fails(t, filepath.Base(file))
		}
		require.NoError(t, os.WriteFile(file, sound, 0o600))
	}
}
