package bulk

import (
	"context"
	"time"

	"golang.org/x/time/rate"
	"google.golang.org/grpc"

	"quorate/internal/bulk/bulkpb"
)

const (
	calmBytesPerSecond = 512 << 20
	busyBytesPerSecond = 64 << 20
	// leastChargeBytes stands for the work that even the smallest answer takes.
	leastChargeBytes = 16 << 10
	// maxCopies is how many packs are made for peers at once.
	maxCopies = 8
	copyWait  = 30 * time.Second
)

// budget paces what this node sends to repair its peers.
type budget struct {
	*gate
	busy       func() bool
	calm, slow *rate.Limiter
}

func newBudget(busy func() bool) *budget {
	return &budget{
		gate: newGate(maxCopies, copyWait), busy: busy,
		calm: rate.NewLimiter(calmBytesPerSecond, 64*chunkBytes),
		slow: rate.NewLimiter(busyBytesPerSecond, 4*chunkBytes),
	}
}

func (b *budget) spend(ctx context.Context, bytes int) error {
	copiedBytes.Add(float64(bytes))
	for bytes = max(bytes, leastChargeBytes); bytes > 0; bytes -= chunkBytes {
		limiter := b.calm
		if b.busy != nil && b.busy() {
			limiter = b.slow
		}
		if err := limiter.WaitN(ctx, min(bytes, chunkBytes)); err != nil {
			return err
		}
	}
	return nil
}

// pace returns a writer to stream that keeps within the budget, for data that starts at offset.
func (b *budget) pace(stream grpc.ServerStreamingServer[bulkpb.Chunk], offset uint64) chunkWriter {
	return func(data []byte) error {
		if err := b.spend(stream.Context(), len(data)); err != nil {
			return err
		}
		chunk := &bulkpb.Chunk{Data: data, Offset: offset}
		offset += uint64(len(data))
		return stream.Send(chunk)
	}
}
