package config

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/pelletier/go-toml/v2"
)

// Member is a control, with its addresses for clients and for other controls.
type Member struct{ Name, Address, PeerAddress string }

// AddControls returns the text of a process's file with those of the controls that it lacks. Every other line stays as it was written.
func AddControls(text []byte, controls []Member) ([]byte, error) {
	text = bytes.TrimPrefix(text, byteOrderMark)
	var file Control
	if err := toml.Unmarshal(text, &file); err != nil || file.Etcd != nil {
		return text, err
	}
	lines, at := strings.SplitAfter(string(text), "\n"), (&checker{text: text}).lines()
	if at["controls"] == 0 {
		return nil, errors.New("it has no controls")
	}
	var addresses, peers []string
	for _, control := range controls {
		if !slices.Contains(file.Controls, control.Address) {
			addresses = append(addresses, fmt.Sprintf("'%s', ", control.Address))
		}
		if len(file.Peers) > 0 && file.Peers[control.Name] == "" {
			peers = append(peers, fmt.Sprintf("%s = '%s'\n", control.Name, control.PeerAddress))
		}
	}
	list := &lines[at["controls"]-1]
	*list = strings.Replace(*list, "[", "["+strings.Join(addresses, ""), 1)
	for _, peer := range peers {
		line := at["peers."+slices.Min(slices.Collect(maps.Keys(file.Peers)))]
		switch {
		case line == 0:
			return nil, errors.New("write peers as a table, with a line for each control")
		case at["peers"] == 0:
			peer = "peers." + peer
		}
		lines[line-1] = peer + lines[line-1]
	}
	return []byte(strings.Join(lines, "")), nil
}
