//go:build !amd64 || purego

package inflate

// Try always gives up on this processor.
func Try(_, _ []byte) (length int, ok bool) { return 0, false }
