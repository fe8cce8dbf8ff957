// Package admission keeps a gateway from taking on more than can be served.
//
//	gate.go      who starts, who waits and who is refused
//	places.go    how much work may be in hand, at the gateway and at each node
//	ticket.go    what a request holds while it waits or works
//	line.go      the order in which waiting requests start
//	usage.go     what each tenant and repository has had lately, which gives a request its rank
//	overload.go  telling an overload from a burst or a stall
//	starved.go   noticing that the process lacks processors
//	budget.go    sharing out bytes, at gateways and nodes
//	await.go     waiting for bytes
//
// docs/scheduling.md shows how they fit with the loop's queue and with long work.
package admission

import "errors"

// ErrBusy is in every refusal for want of room. The work did nothing, and may be tried again.
var ErrBusy = errors.New("busy")
