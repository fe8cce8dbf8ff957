//go:build !amd64 || purego

package inflate

import "io"

// Try always gives up on this processor.
func Try(_, _ []byte) (length int, ok bool) { return 0, false }

// Usable is false on this processor.
const Usable = false

// TryStream always gives up on this processor.
func TryStream(io.Writer, uint64, Input) bool { return false }
