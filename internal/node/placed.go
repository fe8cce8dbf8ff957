package node

import (
	"path/filepath"

	"quorate/internal/control/clustermap"
	"quorate/internal/protocol/pb"
)

// LastConfig returns the configuration of a repository's group, as the node last knew it, from its data folder.
func LastConfig(dir, repo string) (*pb.Config, error) {
	view, err := clustermap.ReadCopy(filepath.Join(dir, mapCopyFile))
	if err != nil {
		return nil, err
	}
	return view.Config(view.GroupOf(repo)), nil
}
