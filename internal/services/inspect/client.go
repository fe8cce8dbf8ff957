// Package inspect asks one node what it holds, and whether that is sound.
package inspect

import (
	"context"
	"fmt"

	"quorate/internal/protocol/pb"
	"quorate/internal/services/inspect/inspectpb"
	"quorate/internal/services/streams"
	"quorate/internal/services/streams/streamspb"
	"quorate/internal/store"
)

// MaxListed is the largest page of a listing.
const MaxListed = 100_000

// Target is a repository to verify.
type Target struct {
	Repo string
	// Min is the position that the node should have published.
	Min uint64
}

// Verified is one replica's state, and what is wrong with it.
type Verified struct {
	Repo  string
	State *pb.State
	// Fault is empty if the replica is sound.
	Fault string
	// Unchecked says that the fault is only why the check could not be finished.
	Unchecked bool
	// Gap says that it is only a gap in the history.
	Gap bool
}

// Listing selects repositories of one node.
type Listing struct {
	Prefix string
	// After is the last name of the page before.
	After string
	Limit int
	// Deleted asks for tombstones rather than repositories that exist.
	Deleted bool
	// Sizes asks for those too, which takes two more reads of the disk for each.
	Sizes bool
	// PresentNames asks for every alias too, and for no repository whose present name is not its stored one.
	PresentNames bool
	// Stages asks for stages in place of repositories.
	Stages bool
}

// Size is what a repository's objects take on one node. It is secret from all but admins if it has objects that readers may not see.
type Size = inspectpb.Size

// Listed is one repository of a listing. Its state lacks the settings.
type Listed struct {
	Repo  string
	State *pb.State
	// Changing says that an entry which may have been acknowledged is not in State yet, and may create or delete it.
	Changing bool
	// Size is nil unless it was asked for, and the node's release tells it.
	Size *Size
}

// Page is part of a node's listing. A short one is the last.
type Page struct {
	Repos []Listed
	// Disk is the node's disk, and Groups those of which it is a member, in order. Of other groups the page proves nothing.
	Disk   uint64
	Groups []uint32
	// Versions has the version that the node has promised to each of Groups. Earlier releases leave it empty.
	Versions []uint64
	// Doublings is how often the node has doubled its groups.
	Doublings uint32
}

// Remains is one node's answer about an erasure.
type Remains struct {
	store.Remains
	// NodesVersion shows whether the node knows of nodes that the asker does not.
	NodesVersion uint64
}

// Client asks single nodes. It is safe for concurrent use.
type Client struct{ streams *streams.Client }

// NewClient returns a client on s.
func NewClient(s *streams.Client) *Client { return &Client{s} }

// Verify has node check some repositories, and returns a result for each, in their order.
// It gives the node a moment to publish each one's least position.
func (c *Client) Verify(ctx context.Context, node string, repos []Target) (found []Verified, err error) {
	request := &inspectpb.VerifyRequest{}
	for _, target := range repos {
		request.Repos = append(request.Repos, &streamspb.At{Repo: target.Repo, Min: target.Min})
	}
	err = streams.Call(ctx, c.streams, node, streams.Narrow, inspectpb.NewInspectClient, func(ctx context.Context, stub inspectpb.InspectClient) error {
		stream, err := stub.Verify(ctx, request)
		if err != nil {
			return err
		}
		return streams.Each(stream.Recv, func(page *inspectpb.Repos) error {
			for _, r := range page.Items {
				found = append(found, Verified{r.Name, r.State, r.Fault, r.Unchecked, r.Gap})
			}
			return nil
		})
	})
	if err == nil && len(found) != len(repos) {
		return nil, fmt.Errorf("%s checked %d of %d repositories", node, len(found), len(repos))
	}
	return found, err
}

// ListRepos returns a page of node's repositories, in order of name.
func (c *Client) ListRepos(ctx context.Context, node string, listing Listing) (page Page, err error) {
	if listing.Limit < 1 || listing.Limit > MaxListed {
		return page, fmt.Errorf("a listing's limit must be from 1 to %d", MaxListed)
	}
	request := &inspectpb.ListRequest{Prefix: listing.Prefix, After: listing.After, Limit: uint32(listing.Limit), Deleted: listing.Deleted, Sizes: listing.Sizes}
	request.PresentNames, request.Stages = listing.PresentNames, listing.Stages
	err = streams.Call(ctx, c.streams, node, streams.Narrow, inspectpb.NewInspectClient, func(ctx context.Context, stub inspectpb.InspectClient) error {
		answer, err := stub.List(ctx, request)
		page.Disk, page.Groups, page.Versions, page.Doublings = answer.GetDisk(), answer.GetGroups(), answer.GetVersions(), answer.GetDoublings()
		for _, r := range answer.GetItems() {
			page.Repos = append(page.Repos, Listed{Repo: r.Name, State: r.State, Changing: r.Changing, Size: r.Size})
		}
		return err
	})
	return page, err
}

// Tables offers a node some rows, and returns its copy of control's tables, or nothing if it has that digest.
func (c *Client) Tables(ctx context.Context, node string, digest uint64, offered []byte) (tables []byte, err error) {
	err = streams.Call(ctx, c.streams, node, streams.Narrow, inspectpb.NewInspectClient, func(ctx context.Context, stub inspectpb.InspectClient) error {
		stream, err := stub.Tables(ctx, &inspectpb.TablesRequest{Digest: digest, Offered: offered})
		if err != nil {
			return err
		}
		return streams.Each(stream.Recv, func(chunk *streamspb.Chunk) error {
			tables = append(tables, chunk.Data...)
			return nil
		})
	})
	return tables, err
}

// Remains asks a node what it has left of a repository's pruned or purged objects. Now is the repository's present state.
func (c *Client) Remains(ctx context.Context, node, repo string, now *pb.State, objects [][]byte) (remains Remains, err error) {
	err = streams.Call(ctx, c.streams, node, streams.Narrow, inspectpb.NewInspectClient, func(ctx context.Context, stub inspectpb.InspectClient) error {
		r, err := stub.Remains(ctx, &inspectpb.RemainsRequest{Repo: repo, Now: now, Objects: objects})
		remains.NodesVersion = r.GetNodesVersion()
		remains.Remains = store.Remains{
			State: r.GetState(), Purging: r.GetPurging(), Objects: r.GetObjects(), PlainPointers: r.GetPlainPointers(), Quarantined: r.GetQuarantined(),
		}
		return err
	})
	return remains, err
}
