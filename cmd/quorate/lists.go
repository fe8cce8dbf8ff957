package main

import (
	"errors"
	"fmt"
	"reflect"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/alecthomas/kong"

	"quorate/internal/base/list"
)

// listMappers has every flag and argument that is a list of words or numbers read by package list. A field whose
// items may hold a separator says so with its type. Lists of files are left to kong, which requires each to exist.
func listMappers() []kong.Option {
	return []kong.Option{
		kong.TypeMapper(reflect.TypeFor[[]string](), listMapper(list.Split)),
		kong.TypeMapper(reflect.TypeFor[[]int](), kong.MapperFunc(decodeNumbers)),
		kong.TypeMapper(reflect.TypeFor[map[string]string](), kong.MapperFunc(decodePairs)),
		kong.NamedMapper("phrases", listMapper(list.SplitPhrases)),
		kong.NamedMapper("refs", listMapper(list.SplitRefs)),
		kong.NamedMapper("hosts", kong.MapperFunc(decodeHosts)),
	}
}

// popTexts returns a flag's one value, or all the arguments that are left.
func popTexts(ctx *kong.DecodeContext) (texts []string, _ error) {
	for len(texts) == 0 || ctx.Value.Flag == nil && ctx.Scan.Peek().IsValue() {
		token, err := ctx.Scan.PopValue("list")
		if err != nil {
			return nil, err
		}
		texts = append(texts, token.String())
	}
	return texts, nil
}

// itemsOf refuses a list with no item, as from an unset variable. Leaving a list out often means "all".
func itemsOf(texts []string, split func(string) []string) (items []string, _ error) {
	for _, text := range texts {
		items = append(items, split(text)...)
	}
	if len(items) == 0 {
		return nil, errors.New("it is empty: give a value, or leave it out")
	}
	return items, nil
}

func popList(ctx *kong.DecodeContext, split func(string) []string) ([]string, error) {
	texts, err := popTexts(ctx)
	if err != nil {
		return nil, err
	}
	return itemsOf(texts, split)
}

func listMapper(split func(string) []string) kong.MapperFunc {
	return func(ctx *kong.DecodeContext, target reflect.Value) error {
		items, err := popList(ctx, split)
		target.Set(reflect.AppendSlice(target, reflect.ValueOf(items)))
		return err
	}
}

func decodeNumbers(ctx *kong.DecodeContext, target reflect.Value) error {
	items, err := popList(ctx, list.Split)
	for _, item := range items {
		number, err := strconv.Atoi(item)
		if err != nil {
			return fmt.Errorf("%q is not a whole number", item)
		}
		target.Set(reflect.Append(target, reflect.ValueOf(number)))
	}
	return err
}

func decodePairs(ctx *kong.DecodeContext, target reflect.Value) error {
	items, err := popList(ctx, list.Split)
	if target.IsNil() {
		target.Set(reflect.MakeMap(target.Type()))
	}
	for _, item := range items {
		key, value, found := strings.Cut(item, "=")
		if !found {
			return fmt.Errorf("%q is not KEY=VALUE", item)
		}
		target.SetMapIndex(reflect.ValueOf(key), reflect.ValueOf(value))
	}
	return err
}

var wordAfterZone = regexp.MustCompile(`@[^ ]* +[^@ ]+( |$)`)

// decodeHosts reads machines for init. Any word may be a host's name, so nothing later would notice a list that was misread.
func decodeHosts(ctx *kong.DecodeContext, target reflect.Value) error {
	joined := ctx.Scan.Peek().Type == kong.FlagValueToken
	texts, err := popTexts(ctx)
	if err != nil {
		return err
	}
	hosts, err := itemsOf(texts, list.Split)
	if err != nil {
		return err
	}
	for _, text := range texts {
		for _, phrase := range list.SplitPhrases(text) {
			if wordAfterZone.MatchString(phrase) && !slices.Contains(hosts, phrase) {
				return fmt.Errorf(`%q may be one machine or several: put commas between machines, or \ before a space in a zone`, phrase)
			}
		}
	}
	// In "--controls a b c", b and c would become storage nodes. In "--controls a b@east", the zone sets b apart from the list.
	next := ctx.Scan.Peek()
	setApart := !strings.Contains(hosts[0], "@") && strings.Contains(next.String(), "@")
	open := len(hosts) == 1 && !setApart || list.HasSeparator(texts[0][max(len(texts[0])-1, 0):])
	if open && !joined && next.IsValue() {
		return fmt.Errorf("%q may be one more of these, or a machine for a node: put commas and no spaces between these, and the nodes' machines first", next.String())
	}
	target.Set(reflect.AppendSlice(target, reflect.ValueOf(hosts)))
	return nil
}
