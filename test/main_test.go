// Package test checks whole clusters from outside: real processes, real git.
package test

import (
	"debug/buildinfo"
	"runtime/debug"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }

func TestTheBinaryIsStaticAndHoldsNoTestLibrary(t *testing.T) {
	info, err := buildinfo.ReadFile(harness.Binary)
	require.NoError(t, err)
	require.Contains(t, info.Settings, debug.BuildSetting{Key: "CGO_ENABLED", Value: "0"})
	require.NotEmpty(t, info.Deps)
	for _, module := range info.Deps {
		require.NotRegexp(t, "testify|rapid|porcupine|chromedp|kin-openapi", module.Path)
	}
}
