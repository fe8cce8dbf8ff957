// Package quorate holds only the command that regenerates the protobuf code.
package quorate

//go:generate go tool -modfile=tools/go.mod buf generate
