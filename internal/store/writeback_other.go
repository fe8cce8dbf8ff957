//go:build !linux

package store

// writeBack leaves it all to the fsync.
func writeBack(string) error { return nil }
