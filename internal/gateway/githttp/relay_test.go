package githttp

import (
	"net/http"
	"reflect"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/gateway"
	"quorate/internal/gateway/request"
)

func newSession(t *testing.T) *gateway.Session {
	ctx, _ := new(request.Log).Begin(t.Context(), 0, "http", "192.0.2.1:1")
	return &gateway.Session{Ctx: ctx}
}

// A new field fails this test until HeaderFor passes it on, or it is listed as one that each gateway works out for itself.
func TestAFollowerPassesOnAllThatItsClientChose(t *testing.T) {
	ownOfEach := []string{
		"Ctx", "Repo", "Subject", "Issuers", "MayWrite", "Admin", "Operator", "Writable", "Stateful", "SizeHint", "Memory", "Authorized",
		"Conn", "Follows", "Names",
	}
	for field := range reflect.TypeFor[gateway.Session]().Fields() {
		if !field.IsExported() || slices.Contains(ownOfEach, field.Name) {
			continue
		}
		s := newSession(t)
		without := HeaderFor(s)
		switch value := reflect.ValueOf(s).Elem().FieldByIndex(field.Index); value.Kind() {
		case reflect.Bool:
			value.SetBool(true)
		case reflect.Uint64:
			value.SetUint(1)
		case reflect.Slice:
			value.Set(reflect.MakeSlice(field.Type, 1, 1))
		case reflect.Pointer:
			value.Set(reflect.New(field.Type.Elem()))
		case reflect.Struct: // Of a route, the client chooses only this.
			value.Set(reflect.ValueOf(gateway.Route{AsStored: true}))
		default:
		}
		require.NotEqual(t, without, HeaderFor(s), field.Name)
	}
}

func TestAFollowerPassesOnItsClientsTrace(t *testing.T) {
	const parent = "00-0123456789abcdef0123456789abcdef-0123456789abcdef-01"
	s := newSession(t)
	s.Conn = &httpConn{r: &http.Request{Header: http.Header{"Traceparent": {parent}}}}
	require.Equal(t, parent, HeaderFor(s).Get("Traceparent"))
}
