package harness

import (
	"io"
	"net/http"
	"regexp"
	"strconv"

	"github.com/stretchr/testify/require"
)

// Metric returns the sum of a metric over its labels and some processes.
func (c *Cluster) Metric(metric string, processes ...string) (sum float64) {
	c.t.Helper()
	for _, name := range processes {
		response, err := http.Get(c.Process(name).Metrics)
		require.NoError(c.t, err)
		page, err := io.ReadAll(response.Body)
		require.NoError(c.t, err)
		require.NoError(c.t, response.Body.Close())
		for _, match := range regexp.MustCompile(`(?m)^`+metric+`(?:\{.*\})? (\S+)$`).FindAllSubmatch(page, -1) {
			value, err := strconv.ParseFloat(string(match[len(match)-1]), 64)
			require.NoError(c.t, err)
			sum += value
		}
	}
	return sum
}
