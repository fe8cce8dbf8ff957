package sim

import (
	"errors"
	"slices"
	"time"

	"quorate/internal/protocol/pb"
)

// batches is how scenarios steer the copying of many small repositories.
type batches struct {
	// wholeBatches has a source leave nothing out by chance, and holdsBatches keeps what it has read from arriving.
	wholeBatches, holdsBatches bool
}

// Small reads the source's disk at one moment, and its answer may then take long.
func (p peers) Small(node string, names []string) ([]*pb.Snapshot, error) {
	source, err := p.reach(node)
	if err != nil {
		return nil, err
	}
	snapshots := make([]*pb.Snapshot, len(names))
	for i, name := range names {
		snapshots[i] = &pb.Snapshot{}
		small := !p.repoNamed(name).large && (p.wholeBatches || p.chance(0.7))
		if theirs := source.disk.copyOf(name); small && !theirs.row.Diverged && theirs.sound() {
			snapshots[i] = &pb.Snapshot{State: theirs.row.State, Refs: theirs.refs.list(), Entries: theirs.entries}
		}
	}
	p.counts["batches read"]++
	p.sleep(p.between(100*time.Microsecond, 20*time.Millisecond) + p.hiccup())
	for p.holdsBatches {
		p.sleep(10 * time.Millisecond)
	}
	if source.dead {
		return nil, errNoPeer
	} else if p.wholeBatches {
		return snapshots, nil
	}
	return snapshots[:1+p.rng.IntN(len(names))], nil
}

func (d *disk) InstallAll(names []string, snapshots []*pb.Snapshot) error {
	if len(names) == 0 {
		return nil
	}
	for _, name := range names {
		index := d.repoNamed(name).index
		if d.writing[index] {
			d.failf("contract: %s has two writes to %s in progress", d.name, name)
		}
		d.writing[index] = true
		defer func() { d.writing[index] = false }()
	}
	err := d.write(true, func(next *image) (err error) {
		for i, name := range names {
			r, snapshot := d.repoNamed(name), snapshots[i]
			err = errors.Join(err, r.editing(func(s *stored) error {
				if s.hasRow() {
					d.failf("contract: %s puts a batch's snapshot over what it has of %s", d.name, name)
				}
				s.setState(snapshot.State)
				s.refs, s.entries = d.objects.set(refs{}, slices.Values(snapshot.Refs)), snapshot.Entries
				s.setStorageID(s.storageID(), s.objects().plus(s.refs.reach()))
				r.checkPublished(d.name, s)
				d.counts["snapshots in batches"]++
				return nil
			})(next))
		}
		return err
	})
	for _, name := range names {
		d.traceWrite("install in a batch", name, err)
	}
	return err
}

// InstallFork needs no relative, as a simulated snapshot brings all that it reaches.
func (d *disk) InstallFork(name string, snapshot *pb.Snapshot) error {
	return d.InstallAll([]string{name}, []*pb.Snapshot{snapshot})
}
