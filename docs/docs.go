// Package docs holds the manual, so that a gateway can show the runbooks of its own release during an outage.
package docs

import "embed"

// Pages has each page under its file's name.
//
//go:embed *.md
var Pages embed.FS
