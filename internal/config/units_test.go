package config_test

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/config"
)

func TestTimesAsPeopleAndEarlierFilesWriteThem(t *testing.T) {
	for text, want := range map[string]time.Duration{
		`'30d'`: 720 * time.Hour, `"2w"`: 336 * time.Hour, `'1d12h'`: 36 * time.Hour,
		`'336h0m0s'`: 336 * time.Hour, `'1.5h'`: 90 * time.Minute, `'500µs'`: 500 * time.Microsecond, `0`: 0,
	} {
		gateway := config.DefaultGateway()
		_, err := load(t, gateway, "limits.race_wait = "+text)
		require.NoError(t, err)
		require.Equal(t, want, gateway.Limits.RaceWait.Duration, text)
	}
}

func TestSizesAsPeopleAndEarlierFilesWriteThem(t *testing.T) {
	for text, want := range map[string]config.Size{
		`'2GiB'`: 2 << 30, `"2 GB"`: 2e9, `'1.5gib'`: 3 << 29, `'512Mi'`: 512 << 20, `'4096'`: 4096,
		`2_000_000_000`: 2e9, `0x1000`: 4096, `9223372036854775807`: math.MaxInt64,
	} {
		node := config.DefaultNode()
		_, err := load(t, node, "reserve_bytes = "+text)
		require.NoError(t, err)
		require.Equal(t, want, node.ReserveBytes, text)
	}
}

func TestAValueThatCannotBeReadIsExplainedWithItsLineAndKey(t *testing.T) {
	for more, want := range map[string]string{
		"[limits]\nidle_time = 600":     `q.toml:12: limits.idle_time: "600" is not a time with a unit, such as`,
		"limits.idle_time = 1.5":        `q.toml:11: limits.idle_time: "1.5" is not a time with a unit`,
		"limits = {idle_time = 600}":    `q.toml:11: limits: "600" is not a time with a unit`,
		"stop.drain = '3 months'":       `q.toml:11: stop.drain: "3 months" is not a time with a unit`,
		"stop.drain = 30d":              `q.toml:11: cannot read "stop.drain = 30d"`,
		"memory_bytes = '1,5GB'":        `q.toml:11: memory_bytes: "1,5GB" is not a size, such as`,
		"memory_bytes = 1.5":            `q.toml:11: memory_bytes: "1.5" is not a size`,
		"memory_bytes = '9EiB'":         `q.toml:11: memory_bytes: "9EiB" is not a size`,
		"memory_bytes = 2":              `q.toml:11: memory_bytes: must be 0 or at least 128 MiB`,
		"limits.max_object_bytes = -1":  `q.toml:11: limits.max_object_bytes: must not be negative`,
		"limits.max_updates = '5'":      `q.toml:11: limits.max_updates: must be a whole number, without quotes`,
		"behind_proxy = 'yes'":          `q.toml:11: behind_proxy: must be true or false`,
		"listen = 7400":                 `q.toml:11: listen: must be text in quotes`,
		"webhooks.allow = '10.0.0.0/8'": `q.toml:11: webhooks.allow: must be a list`,
	} {
		_, err := load(t, config.DefaultGateway(), more)
		require.ErrorContains(t, err, want)
	}
}

func TestTextShowsWhatWasReadWithoutRounding(t *testing.T) {
	node := config.DefaultNode()
	_, err := load(t, node, "history = '720h'\nmemory_bytes = 2147483648\nreserve_bytes = '1.5kB'")
	require.NoError(t, err)
	text, err := config.Text(node)
	require.NoError(t, err)
	for _, line := range []string{"history = '30d'", "memory_bytes = '2GiB'", "reserve_bytes = '1500'", "down_after = '500ms'"} {
		require.Contains(t, string(text), "\n"+line+"\n")
	}
}
