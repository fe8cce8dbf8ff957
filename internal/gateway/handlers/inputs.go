package handlers

import (
	"bytes"
	"cmp"
	"errors"
	"maps"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	jsonv1 "github.com/go-json-experiment/json/v1"
)

const (
	// maxBodyObjects bounds the decoded body: "{}," is three bytes of JSON, and up to a hundred in memory.
	maxBodyObjects = 200_000
	defaultPage    = 100
)

// inputs is what openapi.yaml lets a request to one endpoint carry.
type inputs struct {
	body  bool
	query map[string]arity
}

// arity says how often a parameter may be given. It is zero for an unknown one.
type arity int

const (
	one arity = iota + 1
	many
)

// accept parses the query, and refuses whatever the endpoint would ignore. Otherwise a misspelt
// parameter would get the answer to another question, and a misplaced dry_run would get a real write.
func (c *call) accept(takes inputs) (err error) {
	c.params, err = url.ParseQuery(c.URL.RawQuery) // URL.Query would drop a malformed parameter.
	if err != nil {
		return invalid("invalid query: %v; percent-encode each value", err)
	}
	for name, values := range c.params {
		switch allowed := takes.query[name]; {
		case allowed == 0:
			known := strings.Join(slices.Sorted(maps.Keys(takes.query)), ", ")
			return invalid("unknown parameter %.100q: this endpoint takes %s", name, cmp.Or(known, "none"))
		case allowed == one && len(values) > 1:
			return invalid("the parameter %s may be given only once", name)
		}
	}
	if !takes.body {
		_, err = decode[struct{}](c)
	}
	return err
}

// strictJSON refuses what encoding/json would pass over or change: a field that is unknown, repeated
// or in another case, and half of a surrogate pair. Base64 may have line breaks, as the base64 command writes it.
var strictJSON = json.JoinOptions(json.RejectUnknownMembers(true), jsonv1.ParseBytesWithLooseRFC4648(true))

// decode parses the JSON body. An empty one is the zero value.
func decode[T any](c *call) (body T, err error) {
	text := c.body
	if len(text) == 0 {
		return body, nil
	}
	if !utf8.Valid(text) {
		return body, invalid(`invalid body: it is not UTF-8; in a reference's name, write other bytes as \\xNN`)
	}
	if hasTooManyObjects(text) {
		return body, invalid("invalid body: it has more than %d JSON objects", maxBodyObjects)
	}
	decoder := jsontext.NewDecoder(bytes.NewBuffer(text))
	if err := json.UnmarshalDecode(decoder, &body, strictJSON); err != nil {
		return body, invalid("invalid body: %.300s", faultOfJSON(err))
	}
	if decoder.InputOffset() != int64(len(text)) {
		return body, invalid("invalid body: text after the JSON value")
	}
	return body, nil
}

// hasTooManyObjects counts null too, which takes an object's room in a list.
func hasTooManyObjects(text []byte) bool {
	if bytes.Count(text, []byte(",")) <= maxBodyObjects {
		return false
	}
	tokens := jsontext.NewDecoder(bytes.NewBuffer(text))
	for count := 0; count <= maxBodyObjects; {
		token, err := tokens.ReadToken()
		if err != nil {
			return false
		}
		if token.Kind() == '{' || token.Kind() == 'n' {
			count++
		}
	}
	return true
}

var jsonKinds = map[jsontext.Kind]string{'f': "bool", 't': "bool", '"': "string", '0': "number", '{': "object", '[': "array"}

// faultOfJSON puts a decoder's error in the API's words, which name no Go types.
func faultOfJSON(err error) string {
	e, ok := errors.AsType[*json.SemanticError](err)
	if !ok {
		return strings.TrimPrefix(err.Error(), "jsontext: ")
	}
	field := cmp.Or(strings.Join(slices.Collect(e.JSONPointer.Tokens()), "."), "it")
	switch {
	case errors.Is(err, json.ErrUnknownName):
		return "unknown field " + strconv.Quote(e.JSONPointer.LastToken())
	case e.Err != nil:
		return field + ": " + e.Err.Error()
	default:
		return field + " cannot be a JSON " + jsonKinds[e.JSONKind]
	}
}

func (c *call) query(name string) string { return c.params.Get(name) }

// number returns a parameter, or zero if it is absent.
func (c *call) number(name string) (uint64, error) {
	n, err := strconv.ParseUint(cmp.Or(c.query(name), "0"), 10, 63)
	if err != nil {
		return 0, invalid("%s must be a whole number", name)
	}
	return n, nil
}

func (c *call) flag(name string) (bool, error) {
	on, err := strconv.ParseBool(cmp.Or(c.query(name), "false"))
	if err != nil {
		return false, invalid("%s must be true or false", name)
	}
	return on, nil
}

func (c *call) limit(most int) (int, error) { return c.limitOr(defaultPage, most) }

func (c *call) limitOr(usual, most int) (int, error) {
	n, err := strconv.Atoi(cmp.Or(c.query("limit"), strconv.Itoa(usual)))
	if err != nil || n < 1 || n > most {
		return 0, invalid("limit must be from 1 to %d", most)
	}
	return n, nil
}
