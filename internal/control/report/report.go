// Package report holds the documents in which control describes the cluster to an operator.
package report

import (
	"fmt"
	"strings"

	"quorate/internal/api/types"
)

// ShownNames bounds the names that a document lists.
const ShownNames = 10

// The documents, as openapi.yaml defines them.
//
//nolint:revive // Each has its comment there.
type (
	Status       = types.Status
	Problem      = types.Problem
	NodeStatus   = types.NodeStatus
	Groups       = types.Groups
	Repositories = types.Repositories
	Busy         = types.Busy
	ClosedGroup  = types.ClosedGroup
	HotStatus    = types.HotStatus
	PinStatus    = types.PinStatus
	Process      = types.Process
	Presence     = types.Presence
	Drain        = types.Drain
	Reopening    = types.Reopening
	Settings     = types.ControlSettings
)

// Few joins the first few of names, and says how many it left out.
func Few(names []string) string {
	if len(names) <= ShownNames {
		return strings.Join(names, ", ")
	}
	return fmt.Sprintf("%s and %d more", strings.Join(names[:ShownNames], ", "), len(names)-ShownNames)
}
