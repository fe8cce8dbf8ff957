package harness

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/stretchr/testify/assert"
)

var (
	warning = regexp.MustCompile(`(?m)^time=\S+ level=(WARN|ERROR) .{0,240}`)
	crash   = regexp.MustCompile(`(?m)^((panic|fatal error): (.*\n){1,12}|quorate: error: .*)`)
)

// reportLogs prints the cluster's last warnings and any crash. They go to standard output, so that the test's own error comes after them.
// `go test -artifacts` keeps the whole logs.
func (c *Cluster) reportLogs() {
	const shown = 12
	var warnings, crashes []string
	logs, _ := filepath.Glob(filepath.Join(c.Dir, "logs", "*.log"))
	if len(logs) == 0 {
		return
	}
	for _, log := range logs {
		text, _ := os.ReadFile(log) // The copy below reports any error.
		warnings = append(warnings, warning.FindAllString(string(text), -1)...)
		if found := crash.Find(text); found != nil {
			crashes = append(crashes, fmt.Sprintf("%s: %s", filepath.Base(log), found))
		}
	}
	slices.Sort(warnings)
	lines := slices.Concat(warnings[max(0, len(warnings)-shown):], crashes)
	fmt.Printf("the last warnings in %s:\n\t%s\n", c.t.Name(), strings.Join(lines, "\n\t"))
	assert.NoError(c.t, os.CopyFS(filepath.Join(c.t.ArtifactDir(), strconv.Itoa(c.Port)), os.DirFS(filepath.Join(c.Dir, "logs"))))
}
