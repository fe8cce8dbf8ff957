//go:build !linux

package transport

func acknowledged(int) bool { return false }
