package streams

// A call takes tenant.UnbilledKey along to its node, so that the packing for a backup is not on a tenant's bill.

import (
	"context"

	"google.golang.org/grpc/metadata"

	"quorate/internal/base/tenant"
)

const unbilledHeader = "quorate-unbilled"

func sendUnbilled(ctx context.Context) context.Context {
	if tenant.IsUnbilled(ctx) {
		return metadata.AppendToOutgoingContext(ctx, unbilledHeader, "1")
	}
	return ctx
}

// Context implements grpc.ServerStream.
func (s *chargedStream) Context() context.Context {
	ctx := s.ServerStream.Context()
	if metadata.ValueFromIncomingContext(ctx, unbilledHeader) != nil {
		return context.WithValue(ctx, tenant.UnbilledKey{}, true)
	}
	return ctx
}
