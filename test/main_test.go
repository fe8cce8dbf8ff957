// Package test checks whole clusters from outside: real processes, real git.
package test

import (
	"testing"

	"quorate/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }
