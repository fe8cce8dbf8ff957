//go:build !linux

package node

import "time"

func watchMounts() (wait func(time.Duration), stop func()) { return time.Sleep, func() {} }
