package main

import (
	"bytes"
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"time"

	"quorate/internal/api/types"
	"quorate/internal/auth"
	"quorate/internal/node"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
	"quorate/internal/store"
	"quorate/internal/tools/client"
	"quorate/internal/tools/provision"
)

// confirmTimeout bounds the wait for a cluster, which an export does not need.
const confirmTimeout = 10 * time.Second

// jumpGap is a second, as restores and reopenings make positions jump to the clock. So wide a gap does not show which side lacks pushes.
const jumpGap = 1_000_000

var (
	errBehind       = errors.New("this replica is behind")
	errFollower     = errors.New("a follower may lack its primary's pushes, and no primary has confirmed it")
	errOtherHistory = errors.New("the repository may have been restored, reopened or made anew since, so each of the cluster and this copy may hold pushes that the other lacks")
)

// unconfirmedError ends an export with an exit code of its own: nothing is known to be wrong with the copy, but it may lack pushes.
type unconfirmedError struct{}

func (unconfirmedError) ExitCode() int { return 3 }

func (unconfirmedError) Error() string {
	return "the copy was written, but may lack the last pushes: give --unconfirmed to accept that"
}

type exportCommand struct {
	Data        string `required:"" type:"existingdir" placeholder:"NODE_DATA" help:"The stopped node's data folder."`
	Dir         string `type:"path" xor:"confirm" placeholder:"DIR" help:"Fail unless the cluster in this folder confirms that the replica is current."`
	Unconfirmed bool   `xor:"confirm" help:"Exit with 0, and not 3, if nothing confirms that the replica is current."`
	JSON        bool   `help:"Print JSON."`
	Name        string `arg:"" help:"The repository."`
	Out         string `arg:"" type:"path" help:"Where to write it: an absent or empty folder."`
}

func (c *exportCommand) Run(ctx context.Context) error {
	exported, err := store.Export(c.Data, c.Name, c.Out)
	if err != nil {
		return err
	}
	c.Name = exported.Stored // Its group goes by that.
	var doubts []error
	if exported.Recorded {
		doubts = append(doubts, fmt.Errorf("entry %d is recorded here but not published, and is left out. It may have been acknowledged: export another replica too",
			exported.Position+1))
	}
	if exported.Diverged {
		doubts = append(doubts, errors.New("this replica was outvoted or found damaged, so what was written may be wrong: export another replica"))
	}
	if !protocol.Exists(exported.State) {
		doubts = append(doubts, errors.New("it is deleted on this replica, and was written as an undelete would bring it back"))
	}
	if protocol.IsUnfinished(exported.State.Meta) {
		doubts = append(doubts, errors.New("its restore, its first import or its copy from another region had not finished, so references may be missing or of different states"))
	}
	config, err := node.LastConfig(c.Data, c.Name) // The first releases kept no map here.
	isThisDisk := func(m *pb.Member) bool { return m.Disk == exported.Disk }
	if err == nil && !slices.ContainsFunc(slices.Concat(config.Members, config.Next), isThisDisk) {
		doubts = append(doubts, errors.New("this disk was still being filled, or had left the repository's group, so it may be behind: export another replica"))
	}
	unconfirmed := c.confirm(ctx, exported.State, config)
	switch {
	case errors.Is(unconfirmed, errBehind):
		doubts = append(doubts, unconfirmed)
	case unconfirmed != nil && c.Dir != "":
		doubts = append(doubts, fmt.Errorf("the cluster did not confirm that this replica is current: %w", unconfirmed))
	case unconfirmed != nil:
		majority, err := c.compareFolders(exported, config)
		if doubts = append(doubts, err); majority && !errors.Is(unconfirmed, errOtherHistory) {
			unconfirmed = c.checkNoFollower(exported.State)
		}
	}
	failure := errors.Join(doubts...)
	if unconfirmed != nil && !errors.Is(unconfirmed, errBehind) {
		fmt.Fprintf(os.Stderr, "Not confirmed as current: %v. A replica cannot know of pushes that the others acknowledged without it. "+
			"To be sure of having them all, export a majority of the replicas, and take the highest position.\n", unconfirmed)
	}
	result := struct {
		store.Exported
		Confirmed bool `json:"confirmed"`
	}{exported, unconfirmed == nil && failure == nil}
	failure = errors.Join(failure, output(c.JSON, result, func(w io.Writer) {
		fmt.Fprintf(w, "Wrote %s at position %d to %s. References: %d\n", c.Name, exported.Position, c.Out, exported.Refs)
		if errors.Is(unconfirmed, errOtherHistory) {
			fmt.Fprintf(w, "Keep it: %v.\n", unconfirmed)
		}
	}))
	if failure == nil && unconfirmed != nil && !c.Unconfirmed {
		return unconfirmedError{}
	}
	return failure
}

// confirm returns nil if a majority has the references of a state, and errBehind if any replica has later ones. Only that state's own history counts.
func (c *exportCommand) confirm(ctx context.Context, own *pb.State, config *pb.Config) error {
	dir, _ := clusterOf(c.Data)
	flags := clusterFlags{Dir: cmp.Or(c.Dir, dir)}
	if flags.Dir == "" && os.Getenv("QUORATE_URL") == "" {
		return errors.New("no cluster is known")
	}
	cluster, err := flags.client()
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, confirmTimeout)
	defer cancel()
	if err := c.compareReplicas(ctx, cluster, own, config); err != nil {
		return err
	}
	// A follower shows its replicas even while it is cut off. It answers a read, or refuses one as blocked, only once it has caught up.
	_, err = cluster.ListRefs(ctx, c.Name, types.ListRefsParams{Limit: 1})
	if err != nil && client.Status(err) != http.StatusForbidden {
		return fmt.Errorf("the cluster serves no current read: %w", err)
	}
	return c.compareReplicas(ctx, cluster, own, config)
}

func (c *exportCommand) compareReplicas(ctx context.Context, cluster *client.Client, own *pb.State, config *pb.Config) error {
	repo, err := cluster.Show(ctx, c.Name)
	if err != nil {
		return err
	}
	// Equal references prove nothing in another history, which may have been restored from a backup that is just as far behind.
	if repo.Generation != 0 && repo.Generation != own.Meta.GetGeneration() {
		return errOtherHistory
	}
	position, digest := uint64(protocol.ShownIn(config, own)), hex.EncodeToString(own.Digest)
	confirmed := false
	for _, r := range repo.Replicas {
		same := r.Digest == digest || r.Digest == "" && r.Position == position // Not every token sees digests.
		jumped := max(r.Position, position)-min(r.Position, position) >= jumpGap
		switch ahead := r.State != types.Down && r.Position > position; {
		case ahead && jumped:
			return errOtherHistory
		case ahead && !same:
			return fmt.Errorf("%w: it is at position %d, and %s has other references at %d. Clone from the cluster, or export that node", errBehind, position, r.Node, r.Position)
		}
		confirmed = confirmed || same && !jumped && repo.Quorum && r.State == types.Current
	}
	if !confirmed {
		return errors.New("no majority has its references")
	}
	return nil
}

// compareFolders fails if another stopped node's folder has pushes after a state. One that cannot be read shows nothing.
// It reports whether the folders without such pushes are a majority of the group, and no folder knows of a later configuration.
func (c *exportCommand) compareFolders(exported store.Exported, config *pb.Config) (majority bool, _ error) {
	own, agree, outdated := exported.State, map[uint64]bool{exported.Disk: true}, config == nil
	_, others := clusterOf(c.Data)
	for _, data := range others {
		known, err := node.LastConfig(data, c.Name)
		outdated = outdated || err == nil && (known.GetLineage() != config.GetLineage() || known.GetVersion() > config.GetVersion())
		if err != nil || known.GetLineage() != config.GetLineage() {
			continue
		}
		row, disk, err := store.StoppedRow(data, c.Name, c.Out)
		if err != nil || row.Diverged || row.State.GetMeta().GetStorageId() != own.Meta.StorageId { // A delete and an undelete keep that.
			continue
		}
		switch position := row.State.Position; {
		case position > own.Position && !bytes.Equal(row.State.Digest, own.Digest):
			advice := "Export that folder"
			if !protocol.Exists(row.State) {
				advice = "It is deleted there: start the cluster and undelete it"
			}
			return false, fmt.Errorf("%w: it is at position %d, and %s has other references at %d. %s", errBehind, own.Position, data, position, advice)
		case position >= own.Position && row.Recorded != nil:
			return false, fmt.Errorf("this replica may be behind: %s has recorded entry %d, which may have been acknowledged", data, position+1)
		}
		agree[disk] = true
	}
	return !outdated && protocol.HasMajority(config, func(m *pb.Member) bool { return agree[m.Disk] }), nil
}

// checkNoFollower fails if any of the folders is a follower's, as all of them may then be behind. No other region has an unsent fork.
func (c *exportCommand) checkNoFollower(own *pb.State) error {
	_, unsent := protocol.CutUnsent(c.Name)
	_, others := clusterOf(c.Data)
	for _, data := range append(others, c.Data) {
		if view, err := node.LastView(data); err == nil && !unsent && view.IsAtFollower(own) {
			return errFollower
		}
	}
	return nil
}

// clusterOf returns the folder of the cluster for which up made a data folder, and its other nodes' data folders, or nothing.
func clusterOf(data string) (dir string, others []string) {
	dir, name := filepath.Dir(data), filepath.Base(data)
	cluster, err := provision.ReadCluster(dir)
	if err != nil || !slices.ContainsFunc(cluster.Processes, func(p provision.Running) bool { return filepath.Base(p.Data) == name }) {
		return "", nil
	}
	for _, p := range cluster.Processes {
		if other := filepath.Base(p.Data); p.Role == auth.Node && other != name {
			others = append(others, filepath.Join(dir, other))
		}
	}
	return dir, others
}
