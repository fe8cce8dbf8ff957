//go:build !linux

package disk

import "github.com/cockroachdb/pebble/v2/vfs"

// writeBack leaves it all to the fsync.
func writeBack(vfs.File, int64, int64) error { return nil }
