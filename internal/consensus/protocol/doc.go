// Package protocol holds the words that Quorate's processes share: epochs,
// majorities, entries, digests and messages. It does no I/O.
package protocol

import "time"

const (
	// RulesVersion is the newest version of the checking rules that this build can run.
	RulesVersion = 3
	// MaxInlinePackBytes is the largest pack that travels with its submission.
	MaxInlinePackBytes = 512 << 10
	// KeyLifetime is how long an idempotency key is honoured. History must be kept longer.
	KeyLifetime = 24 * time.Hour
)
