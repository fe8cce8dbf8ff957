// Package types holds the requests and answers of /api/v1, which openapi.yaml describes. It imports no server.
package types

import (
	_ "embed"

	"quorate/internal/auth"
)

// Prefix starts the path of every request that the API answers.
const Prefix = "/api/v1/"

const (
	// MaxPage is the largest limit that a listing takes.
	MaxPage = 1000
	// MaxRepoPage is that for repositories, of which every page asks every node.
	MaxRepoPage = 20_000
)

const (
	// TransferHeader on a Git request asks for what an admin may do through
	// the API: to read a blocked repository, and to write any reference. On a request of
	// the API it says that names are copied as they are.
	TransferHeader = "Quorate-Transfer"
	// ImportSuffix ends the pusher's name in a push with that header.
	ImportSuffix = auth.ImportSuffix
)

// Specification is the OpenAPI file.
//
//go:embed openapi.yaml
var Specification string

// Error is the body of every answer that is not a success.
type Error struct {
	Status  int    `json:"-"`
	Message string `json:"error"`
	// Refs has, after a lost race, the present values of the references that differed.
	Refs []Ref `json:"refs,omitempty"`
	// Resume is, for a reader who fell off the end of the events, the earliest cursor that still works.
	Resume *uint64 `json:"resume,omitempty"`
}

func (e *Error) Error() string { return e.Message }
