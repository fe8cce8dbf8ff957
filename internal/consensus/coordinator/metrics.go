package coordinator

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

var (
	claims    = counter("claims", "Epochs that this node has claimed.")
	entries   = counter("entries", "Entries committed.")
	losers    = counter("losers", "Pushes rejected by another push's round, without being run.")
	oneRound  = counter("one_round", "Entries that were voted on and recorded in one round.")
	withdrawn = counter("withdrawn", "Entries of one round that no other replica confirmed, each of which cost an epoch.")
	outvoted  = counter("outvoted", "Votes that differed from the majority's.")
	overloads = counter("overloads", "Pushes refused because too many were waiting.")
)

func counter(name, help string) prometheus.Counter {
	return promauto.NewCounter(prometheus.CounterOpts{Name: "quorate_coordinator_" + name + "_total", Help: help})
}
