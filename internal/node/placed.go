package node

import (
	"path/filepath"

	"quorate/internal/control/clustermap"
	"quorate/internal/protocol/pb"
)

// LastConfig returns the configuration of a repository's group, as the node last knew it, from its data folder.
func LastConfig(dir, repo string) (*pb.Config, error) {
	view, err := LastView(dir)
	if err != nil {
		return nil, err
	}
	return view.Config(view.GroupOf(repo)), nil
}

// LastView returns the map as the node last knew it, from its data folder.
func LastView(dir string) (*clustermap.View, error) {
	return clustermap.ReadCopy(filepath.Join(dir, mapCopyFile))
}
