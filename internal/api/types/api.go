// Package types holds the requests and answers of /api/v1, most of which are generated from openapi.yaml. It imports no server.
package types

import (
	_ "embed"
	"fmt"
	"strings"

	"quorate/internal/auth"
)

// Prefix starts the path of every request that the API answers.
const Prefix = "/api/v1/"

const (
	// MaxPage is the largest limit that a listing takes.
	MaxPage = 1000
	// MaxRepoPage is that for repositories, of which every page asks every node.
	MaxRepoPage = 20_000
	// MaxVerified is the most repositories that one request may verify.
	MaxVerified = 256
)

const (
	// TransferHeader on a Git request asks for what an admin may do through
	// the API: to read a blocked repository, and to write any reference. On a request of
	// the API it says that names are copied as they are.
	TransferHeader = "Quorate-Transfer"
	// HooksHeader marks a request of the operator's hook server, which is on no tenant's bill and is held to no tenant's rate.
	// It takes a token that may read *.
	HooksHeader = "Quorate-Hooks"
	// ImportSuffix ends the pusher's name in a push with that header.
	ImportSuffix = auth.ImportSuffix
	// TransferAsSelf is the value of that header with which a Git request leaves the suffix off.
	TransferAsSelf = "self"
	// TransferAsImport is an import's value of that header. Any but these two is a restore's.
	TransferAsImport = "import"
	// TransferAsRestore is the value that a restore and a backup send.
	TransferAsRestore = "true"
	// StagedHeader on a transfer's push says that the repository's stage has the same new values, and so their objects.
	StagedHeader = "Quorate-Staged"
)

// MaxExcerptItems bounds the depth and the references of an excerpt. It is more than the memory of one question holds.
const MaxExcerptItems = 1_000_000

// SliceRefs starts the names of the references that hold, in a stage, a history which is sent in several pushes.
// Each ends in its commit's id. Earlier releases made them in the repository itself.
const SliceRefs = "refs/quorate/slices/"

// OnBehalfOfHeader names the user for whom an admin makes a write through the API.
const OnBehalfOfHeader = "Quorate-On-Behalf-Of"

const (
	// PositionHeader names the position of the state from which contents were read.
	PositionHeader = "Quorate-Position"
	// ObjectHeader has the id of a raw file.
	ObjectHeader = "Quorate-Object"
)

// Specification is the OpenAPI file.
//
//go:embed openapi.yaml
var Specification string

// Error is an answer that is not a success.
type Error struct {
	Status int `json:"-"`
	// Version is the answer's VersionHeader.
	Version string `json:"-"`
	ErrorBody
}

// Errorf returns an answer with that status and message.
func Errorf(status int, format string, args ...any) *Error {
	return &Error{Status: status, ErrorBody: ErrorBody{Message: fmt.Sprintf(format, args...)}}
}

func (e *Error) Error() string { return e.Message }

// PrimaryHeader has a follower pass a listing of repositories on to its primary, if it is "true".
const PrimaryHeader = "Quorate-Primary"

// StoredNamesHeader has an admin of everything name and list repositories by their stored names, as a backup does, if it is "true".
const StoredNamesHeader = "Quorate-Stored-Names"

// ProofHeader carries the result of auth.Prove.
const ProofHeader = "Quorate-Proof"

// TakesProof reports whether ProofHeader counts for a path under Prefix.
func TakesProof(path string) bool {
	return strings.HasPrefix(path, "nodes/") || strings.HasPrefix(path, "control/") || strings.HasPrefix(path, "regions/")
}
