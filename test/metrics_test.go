package test

import (
	"io"
	"net/http"
	"os"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/test/harness"
)

func TestEveryMetricInTheAlertsAndTheManualIsServedFromTheStart(t *testing.T) {
	t.Parallel()
	c := harness.Start(t)
	c.Quorate("status", "--wait=60s")
	var served string
	for _, name := range []string{"node1", "gateway1", "control1"} {
		answer, err := http.Get(c.Process(name).Metrics)
		require.NoError(t, err)
		text, err := io.ReadAll(answer.Body)
		require.NoError(t, err)
		require.NoError(t, answer.Body.Close())
		served += string(text)
	}
	for _, file := range []string{"../deploy/prometheus/alerts.yml", "../docs/runbooks.md", "../docs/monitoring.md"} {
		text, err := os.ReadFile(file)
		require.NoError(t, err)
		names := regexp.MustCompile(`quorate_[a-z_]+`).FindAllString(string(text), -1)
		require.NotEmpty(t, names)
		for _, name := range names {
			if name == "quorate_transport_slow_peer" { // It has a series for each slow node, and the fault tests look for one.
				continue
			}
			require.True(t, regexp.MustCompile(`\b`+name+`\b`).MatchString(served), "%s names %s", file, name)
		}
	}
}
