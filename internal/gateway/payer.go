package gateway

import (
	"net/http"

	"quorate/internal/api/types"
	"quorate/internal/auth"
	"quorate/internal/gateway/request"
)

// PayerOf says whose work a request is. A webhook's read is part of a push that has been counted against the rate already.
func PayerOf(token *auth.Token, header http.Header) request.Payer {
	switch {
	case token.ForHooks, header[types.HooksHeader] != nil && token.Allows(auth.Everything, auth.Read):
		return request.Operator
	case token.InspectsPush:
		return request.TenantAtAnyRate
	}
	return request.Tenant
}
