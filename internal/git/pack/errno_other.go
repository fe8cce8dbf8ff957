//go:build !linux

package pack

import "syscall"

const errCorrupted = syscall.EIO
