package types

// The values of Problem.Runbook. Each is the anchor of a heading in docs/runbooks.md.
const (
	RunbookQuorumLost   = "the-quorum-is-lost"
	RunbookNodeWaits    = "a-restarted-node-waits"
	RunbookCopiesGone   = "most-copies-are-gone"
	RunbookNodeDown     = "a-node-is-down"
	RunbookGateway      = "a-gateway-is-down-or-failing"
	RunbookControl      = "control-is-down"
	RunbookDisk         = "a-disk-is-full-or-failing"
	RunbookCopiesBehind = "copies-are-behind-or-moving"
	RunbookPushSetAside = "the-cluster-went-on-without-a-push"
	RunbookVersions     = "versions-do-not-match"
	RunbookRegion       = "a-region-is-in-trouble"
)
