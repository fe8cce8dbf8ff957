package router

import (
	"context"
	"errors"

	"quorate/internal/protocol/pb"
)

// SearchEntries returns the number of an entry, up to through, that is trimmed or passed and whose successor is neither. It is zero if none is found.
// If every entry before a passed one may be passed over too, nothing that is wanted comes before the result.
func SearchEntries(ctx context.Context, c Cluster, place Place, through uint64, passed func(*pb.Entry) bool) (last uint64, _ error) {
	for next, middle := through+1, through; last+1 < next; middle = last + (next-last)/2 {
		switch entry, err := Entry(ctx, c, place, middle); {
		case errors.Is(err, ErrTrimmed) || err == nil && passed(entry):
			last = middle
		case err != nil:
			return 0, err
		default:
			next = middle
		}
	}
	return last, nil
}
