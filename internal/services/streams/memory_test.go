package streams

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"quorate/internal/base/admission"
	"quorate/internal/base/panics"
	"quorate/internal/services/streams/streamspb"
)

// streamOf is a stream whose messages name a repository.
type streamOf struct {
	grpc.ServerStream
	repo string
}

func (s streamOf) RecvMsg(request any) error {
	request.(*streamspb.At).Repo = s.repo
	return nil
}

type reader struct{ Service }

func (reader) OnlyReads() {}

func TestReadsThatFillANodeLeaveRoomForPushesAndOtherTenants(t *testing.T) {
	s := NewServer()
	open := func(repo string, isRead bool) error {
		return (&chargedStream{ServerStream: streamOf{repo: repo}, budget: s.open, isRead: isRead}).RecvMsg(new(streamspb.At))
	}
	var err error
	for i := 0; err == nil; i++ {
		err = open(fmt.Sprint("bot/app", i%100), true)
	}
	require.ErrorIs(t, err, admission.ErrBusy)
	for range 100 {
		require.NoError(t, open("bot/app0", false))
		require.NoError(t, open("quiet/app", true))
	}
}

func TestOnlyAReadersPanicIsRecovered(t *testing.T) {
	s := NewServer()
	handle := func(_ any, stream grpc.ServerStream) error {
		require.NoError(t, stream.RecvMsg(new(streamspb.At)))
		panic("a bug")
	}
	require.ErrorIs(t, s.run(reader{}, streamOf{repo: "app"}, handle), panics.ErrRecovered)
	require.Panics(t, func() { _ = s.run(nil, streamOf{repo: "app"}, handle) })
	require.Zero(t, s.open.Used())
}
