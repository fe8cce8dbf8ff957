package hooks

import (
	"fmt"
	"strings"
	"sync"
)

// maxOutputBytes leaves room for a note in the 16 KB that a gateway shows a pusher.
const maxOutputBytes = 15 << 10

// output keeps the start and the end of what scripts print, since the reason for a refusal mostly comes last. It is
// safe for concurrent use.
type output struct {
	mu         sync.Mutex
	start, end []byte
	cut        bool
}

func (o *output) Write(p []byte) (int, error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	first := min(len(p), maxOutputBytes/2-len(o.start))
	o.start, o.end = append(o.start, p[:first]...), append(o.end, p[first:]...)
	if over := len(o.end) - maxOutputBytes/2; over > 0 {
		o.end, o.cut = o.end[over:], true
	}
	return len(p), nil
}

// note adds a line of the server's own.
func (o *output) note(line string) {
	if text := o.String(); text != "" && !strings.HasSuffix(text, "\n") {
		line = "\n" + line
	}
	fmt.Fprintln(o, line)
}

func (o *output) String() string {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.cut {
		return string(o.start) + "\n[some output is left out]\n" + string(o.end)
	}
	return string(o.start) + string(o.end)
}
