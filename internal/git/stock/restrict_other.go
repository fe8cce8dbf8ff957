//go:build !linux

package stock

import "os/exec"

// Other systems cannot change the limits of a running process, so only the deadline applies there.

func dieWithParent(*exec.Cmd) {}

func restrict(int, Limits) {}
