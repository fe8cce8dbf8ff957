package node

import (
	"errors"

	"quorate/internal/volume"
)

var errNoVolume = errors.New("the data folder's volume is not mounted")

// reportedMount returns where the map has the data folder, or nil.
func (p *process) reportedMount() *volume.Mount {
	info := p.control.View().Node(p.cfg.Name).GetInfo()
	if info == nil {
		return nil
	}
	return &volume.Mount{Point: string(info.MountPoint), Root: string(info.MountRoot)}
}
