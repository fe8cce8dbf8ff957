package gateway

import (
	"context"
	"fmt"
	"slices"

	"quorate/internal/base/admission"
	"quorate/internal/gateway/refs"
	"quorate/internal/gateway/request"
	"quorate/internal/git"
	"quorate/internal/git/wire"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
	"quorate/internal/services/reads"
	"quorate/internal/services/reads/spool"
)

// maxTransferBytes bounds a pack that the gateway holds in memory on its way between two repositories.
const maxTransferBytes = 256 << 20

// maxFurtherLogs bounds the search for common commits, beyond one log for each want. As many again may start at merged branches,
// sidesPerRound at a time, as one such log often lists the others.
const maxFurtherLogs, sidesPerRound = 64, 8

// ErrTransferTooLarge says that a pack is over maxTransferBytes.
var ErrTransferTooLarge = fmt.Errorf("those commits take more than %d MiB: fetch and push them with Git", maxTransferBytes>>20)

// PackStreams answers the fetches that are too large for a message. A *reads.Client is one.
type PackStreams interface {
	Round(context.Context, reads.Fetch) (*pb.Fetched, error)
	Pack(context.Context, reads.Fetch, *spool.Spool) (*spool.Reader, error)
}

// Transfer asks for the pack that takes commits from one repository to another.
type Transfer struct {
	From, To string
	// ToRoute is the one by which the caller may write To.
	ToRoute Route
	// Generation is that of From, and SeeHidden says that the caller may read its hidden references.
	Generation uint64
	SeeHidden  bool
	// UseHidden says that the caller's push may rely on what only the hidden references of To reach.
	UseHidden bool
	Wants     [][]byte
	// Offered is the first offer, and Offer makes one of other tips' ancestors.
	Offered Offer
	Offer   func(tips [][]byte) (Offer, error)
}

// Offer is commits that To may have.
type Offer struct {
	Commits [][]byte
	// Ends has those of them at which a log was cut off.
	Ends [][]byte
	// Sides has parents of Commits that are beyond their log's end, as a merged branch's older tip is.
	Sides [][]byte
}

// Transfers negotiates between two repositories, as a client with a clone of each would. It is safe for concurrent use.
type Transfers struct {
	Repos   *Repos
	Streams PackStreams
	Packs   *spool.Spool
	// BringFiles is lfs.Service.Bring.
	BringFiles func(ctx context.Context, t Transfer, known [][]byte, held *admission.Reservation) error
}

// Transfer implements handlers.Repos.
func (t Transfers) Transfer(ctx context.Context, wanted Transfer, held *admission.Reservation) ([]byte, error) {
	defer request.From(ctx).Start(request.Read).Stop()
	haves, err := t.haves(ctx, wanted)
	if err == nil {
		// Other commits that the target has may still lack their files, as when those were uploaded late.
		var trunk [][]byte
		if view := t.Repos.Refs.Peek(wanted.To); view != nil {
			trunk = view.Landmarks()
		}
		err = t.BringFiles(ctx, wanted, trunk, held)
	}
	if err != nil {
		return nil, err
	}
	var pack []byte
	fetch := &pb.Fetch{Wants: wanted.Wants, Haves: haves, Done: true, Thin: true, Offsets: true, SeeHidden: wanted.SeeHidden}
	err = t.Send(ctx, wanted.From, wanted.Generation, fetch, func(data []byte) error {
		if len(pack)+len(data) > maxTransferBytes {
			return ErrTransferTooLarge
		}
		pack = append(pack, data...)
		return held.Take(int64(len(data)))
	})
	if objects, unread := wire.PackObjects(pack); unread == nil && objects == 0 {
		return nil, err
	}
	return pack, err // If a want has gone just now, the push will say that it is missing.
}

// Send gives each the pieces of a fetch's pack. It gives none if the repository lacks a want.
func (t Transfers) Send(ctx context.Context, repo string, generation uint64, wanted *pb.Fetch, each func([]byte) error) error {
	place, err := t.Repos.Locate(ctx, repo, nil)
	if err != nil {
		return err
	}
	fetch := reads.Fetch{From: refs.Source(place), Generation: generation, Subject: request.From(ctx).Subject, Request: wanted}
	fetched, err := t.Streams.Round(ctx, fetch)
	switch {
	case err != nil || fetched.Unknown != nil || fetched.Refusal != "":
		return err
	case fetched.Rest == nil:
		return each(fetched.Pack)
	}
	fetch.Request, fetched.Rest.SeeHidden = fetched.Rest, wanted.SeeHidden // Only then is a tombstone read.
	r, err := t.Streams.Pack(ctx, fetch, t.Packs)
	if err != nil {
		return err
	}
	defer r.Close()
	piece := WriteBuffers.Get().(*[WriteBytes]byte)
	defer WriteBuffers.Put(piece)
	return r.Each(ctx, piece[:], each)
}

// haves returns commits that the target's references reach, and so no prune takes: of the offered
// ones, and on its default branch at growing distances from the tip.
func (t Transfers) haves(ctx context.Context, wanted Transfer) (haves [][]byte, _ error) {
	place, view, err := t.Repos.Refs.Current(ctx, wanted.To, nil)
	if err != nil || !protocol.Exists(view.State) { // The push will say so.
		return nil, err
	}
	var sides [][]byte
	listed := git.IDSet{}
	for offer, left, sidesLeft := wanted.Offered, maxFurtherLogs, maxFurtherLogs; len(offer.Commits) > 0; {
		answer, err := t.Streams.Round(ctx, reads.Fetch{
			From: refs.Source(place), Generation: view.State.Meta.Generation, Subject: request.From(ctx).Subject,
			Request: &pb.Fetch{Haves: slices.Concat(offer.Commits, offer.Sides), WaitForDone: true, SeeHidden: wanted.UseHidden, Confined: true},
		})
		if err != nil {
			return nil, err
		}
		haves = append(haves, answer.Common...)
		for _, id := range slices.Concat(offer.Commits, answer.Common) {
			listed.Add(id)
		}
		sides = slices.DeleteFunc(append(sides, offer.Sides...), listed.Has)
		ends := slices.DeleteFunc(offer.Ends, git.SetOf(answer.Common).Has)
		further := ends[:min(len(ends), left)]
		if left -= len(further); len(further) == 0 {
			further = sides[:min(len(sides), sidesLeft, sidesPerRound)]
			sidesLeft -= len(further)
		}
		if offer, err = wanted.Offer(further); err != nil {
			return nil, err
		}
	}
	if !wanted.UseHidden && protocol.HidesFromReaders(view.State.Meta.Settings, view.Head().Name) {
		return haves, nil
	}
	return append(haves, view.Landmarks()...), nil
}
