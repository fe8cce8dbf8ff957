// Package reads serves the reads whose answers are too large for a message.
//
// Every read begins with the router, which learns the repository's position from
// a majority and has a current replica answer in a message if it can. What is
// left comes here, on a stream, from any replica that has reached that position.
package reads

import (
	"errors"
	"time"

	"github.com/prometheus/client_golang/prometheus/promauto"

	"quorate/internal/base/admission"
	"quorate/internal/base/memory"
	"quorate/internal/git/stock"
	"quorate/internal/services/streams"
	"quorate/internal/services/streams/streamspb"
)

// ErrGeneration says that the repository was deleted or made anew.
var ErrGeneration = streams.Typed(errors.New("repository was deleted or made anew"))

// ErrGitStopped says that stock Git gave up on a question. From a Client, it did so on a second replica too.
var ErrGitStopped = streams.Typed(errors.New("git stops at these contents, perhaps for a line in .gitattributes or a file of over 1 GiB; the nodes' logs have its words"))

// ErrTooCostly says that stock Git passed one of its limits. From a Client, a second replica has given up too.
var ErrTooCostly = streams.Typed(stock.ErrOverLimit)

var retries = promauto.NewCounter(streams.Metric("read_retries_total", "Long reads that this gateway started again at another replica."))

// Source says where a read may be served.
type Source struct {
	Repo string
	// Min is the least position.
	Min uint64
	// Nodes are tried in order.
	Nodes []string
	// Avoid lists those of them that no spreading of work may put first, and Near those that it puts first if there are any.
	Avoid, Near []string
}

func (s Source) request() *streamspb.At { return &streamspb.At{Repo: s.Repo, Min: s.Min} }

// Client is a gateway's side of a read. It is safe for concurrent use.
type Client struct {
	streams *streams.Client
	// hurry is hurriedTimeout, but in tests of what a replica answers.
	hurry time.Duration
	// receiving is the memory of the open streams.
	receiving *admission.Budget
}

// NewClient returns a client whose reads end when s is closed.
func NewClient(s *streams.Client) *Client {
	return &Client{streams: s, hurry: hurriedTimeout, receiving: streams.NewBudget("receiving", memory.Transfers.Bytes())}
}
