package staging

import (
	"context"
	"time"

	"google.golang.org/grpc"

	"quorate/internal/base/wake"
	"quorate/internal/protocol/pb"
	"quorate/internal/services/staging/stagingpb"
	"quorate/internal/services/streams"
	"quorate/internal/services/streams/streamspb"
)

// A node holds a push for as long as the gateway's stream is open. So nothing has to
// expire, and what nodes hold is bounded by the gateways' own memory for requests.

// holdGap spaces the attempts to renew a hold that has ended, as when its node restarts.
const holdGap = 200 * time.Millisecond

// Hold has a group's nodes keep a push's staged pack, and show its objects to the questions that name its id, until ctx
// ends. It returns once a majority does. Inline is the pack, unless that has been staged.
func (c *Client) Hold(ctx context.Context, config *pb.Config, repo string, push *pb.Push, inline []byte) error {
	request := &stagingpb.StageRequest{At: &streamspb.At{Repo: repo}, Push: push.CloneVT(), Data: inline}
	_, err := tally(ctx, config, c.streams.AwaitsRestart, func(node string, results chan<- result) {
		go func() {
			held := false
			hold := func(ctx context.Context, stub stagingpb.StagingClient) error {
				stream, err := stub.Hold(ctx, request)
				if err != nil {
					return err
				}
				staged, err := stream.Recv()
				if err != nil {
					return err
				}
				if !held {
					held = true
					results <- result{node: node, staged: staged}
				}
				_, err = stream.Recv() // It returns when the hold has ended.
				return err
			}
			for again := true; again; again = held && wake.After(ctx, holdGap) == nil {
				if err := streams.Call(ctx, c.streams, node, streams.Narrow, stagingpb.NewStagingClient, hold); !held {
					results <- result{node: node, err: err}
				}
			}
		}()
	})
	return err
}

// Hold answers Client.Hold.
func (s *Service) Hold(request *stagingpb.StageRequest, stream grpc.ServerStreamingServer[stagingpb.Staged]) error {
	release := s.Views.Store.Hold(request.At.GetRepo(), request.Push, request.Data)
	defer release()
	if err := stream.Send(&stagingpb.Staged{Disk: s.Views.Store.Watermark().GetDisk()}); err != nil {
		return err
	}
	<-stream.Context().Done()
	return nil
}
