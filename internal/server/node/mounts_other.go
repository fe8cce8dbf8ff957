//go:build !linux

package node

import "context"

func watchMounts(context.Context, chan<- struct{}) {}
