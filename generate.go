// Package quorate holds only the commands that regenerate code from the .proto files and from openapi.yaml.
package quorate

//go:generate go tool -modfile=tools/go.mod buf generate
//go:generate go tool -modfile=tools/go.mod oapi-codegen -config internal/api/codegen/types.yaml internal/api/types/openapi.yaml
//go:generate go tool -modfile=tools/go.mod oapi-codegen -config internal/api/codegen/client.yaml internal/api/types/openapi.yaml
//go:generate go tool -modfile=tools/go.mod oapi-codegen -config internal/api/codegen/routes.yaml internal/api/types/openapi.yaml
