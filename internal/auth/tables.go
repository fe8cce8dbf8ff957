package auth

import (
	"context"
	"errors"
	"iter"
)

// Rights only grow. Every grant and every removal is a row that is written once and kept for good, so any two copies merge
// by union: in control, in a process's cache, in a backup or in another cluster. No order and no clock decides anything.

// ErrNotEverywhere ends a write to a Table that is stored, but that some gateway may serve without.
var ErrNotEverywhere = errors.New("the change is stored, but may not hold at every gateway yet")

// Table is a set of rows kept in control, and cached by each gateway so that Get and Under never block.
type Table[T any] interface {
	Get(key string) (T, bool)
	// Under yields the rows whose keys start with prefix, in order.
	Under(prefix string) iter.Seq2[string, T]
	// Before returns the last key that sorts before another, or nothing.
	Before(key string) string
	Len() int
	// Refresh brings the cache up to date for the keys that start with prefix.
	Refresh(ctx context.Context, prefix string) error
	// Add stores those of the rows whose keys are new. It returns once they and all earlier rows are in force at every gateway.
	Add(ctx context.Context, rows map[string]T) error
	// Extend is Add for the rows that next makes of those under prefix. It calls next again if another came first.
	Extend(ctx context.Context, prefix string, next func() (map[string]T, error)) error
}

// Tables is what gateways share about access.
type Tables struct {
	Keys    Table[SigningKey]
	Revoked Table[Revocation]
	SSHKeys Table[KeyChange]
}

// Revocation is a row of Tables.Revoked, whose key is a token's id, names SSH certificates, or is a floor: see revoke.go.
type Revocation struct{}
