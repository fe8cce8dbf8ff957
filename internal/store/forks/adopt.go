package forks

import (
	"slices"

	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
	"quorate/internal/store/objects"
)

// Adopt gives a repository the objects of its stage, on meta's storage id, if the stage is here in that generation.
//
// What the target takes becomes its own, and outlasts the stage. Only the packs of other relatives stay links.
// A repository that is no fork would show all that those hold, so it takes nothing from a stage that began with them.
func (f *Forks) Adopt(repo string, meta *pb.Meta, generation uint64) error {
	suits := func(r Replica) bool {
		mayTake := protocol.IsFork(meta) || !protocol.SharesWithRelative(repo, metaOf(r))
		return metaOf(r).GetGeneration() == generation && holdsObjectsFor(r, meta) && mayTake
	}
	stage, err := f.core.Replica(protocol.StageOf(repo))
	if err != nil {
		return err
	}
	if stage.Close(); !suits(stage) {
		return nil
	}
	from, err := f.open(stage.Name(), suits)
	if err != nil {
		return err
	}
	defer from.Close()
	if err := f.core.Enlist(repo); err != nil {
		return err
	}
	link := func(into *objects.Set, storageID uint64, present []objects.Pack) ([]objects.Pack, error) {
		present = slices.Clone(present)
		for i, p := range present { // As the stage knows them.
			if !p.Linked() {
				present[i].StoredPack = p.CloneVT()
				present[i].OriginName = p.Name
			}
		}
		made, err := from.LinkInto(into, storageID, present)
		for _, p := range made {
			if p.Origin == repo || p.Origin == from.Name() {
				p.Origin, p.OriginName = "", ""
			}
		}
		return made, err
	}
	return from.UnlessSearched(func() error { return f.core.AddAdopted(repo, meta.StorageId, from.pruning, link) })
}
