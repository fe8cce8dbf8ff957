package clustermap

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"strconv"
	"time"

	etcd "go.etcd.io/etcd/client/v3"
)

// Control cannot tell by itself that its data is an old copy, but that takes the start of a member. So its word on the tables
// counts only from when a gateway with a confirmed copy has verified them, and until a member starts.

// startGap is the least by which package etcd raises the Raft term when a member starts. An election raises it by one.
const startGap = 1000

// ranSince reports whether control seems to have gone from one Raft term to another by elections alone.
func (c *Client) ranSince(earlier, now uint64) bool {
	return earlier == now || earlier != 0 && !c.options.OwnEtcd && now-earlier < startGap
}

// epoch changes whenever control may have forgotten a row, or may have confirmed the copy of a gateway that is not on its roll.
type epoch struct {
	raftTerm          uint64
	planner, unlisted string
}

// seenEpoch is an epoch, and a time by which it had begun.
type seenEpoch struct {
	epoch
	since time.Time
}

// standing is what control's word on the tables is worth at one revision.
type standing struct {
	seenEpoch
	revision   int64
	recovering bool
	// verified says that control has every change that was answered. Its key was written at verifiedAt.
	verified   bool
	verifiedAt int64
	// listed says that this very process is on the roll, so that a change waits for it.
	listed bool
	// announced is the revision of the last announcement, and announcement its random value.
	announcement string
	announced    int64
	term         Entries
}

func (c *Client) standing(ctx context.Context) (standing, error) {
	found, header, err := c.link.read(ctx, etcd.OpGet(TermKey), etcd.OpGet(RowKeys+RecoveryRow), etcd.OpGet(verifiedKey),
		etcd.OpGet(unlistedKey), etcd.OpGet(ProcessKeys+c.options.Process.Name), etcd.OpGet(tablesCallKey))
	if err != nil {
		return standing{}, err
	}
	planner, _ := First(found[0])
	recovery, err := parseRow(found[1])
	verifiedTerm, verifiedAt := First(found[2])
	unlisted, _ := First(found[3])
	own, _ := First(found[4])
	s := standing{revision: header.Revision, recovering: recovery.GetRecovery().GetWaiting(), verifiedAt: verifiedAt, term: found[0]}
	announcement, announced := First(found[5])
	s.announcement, s.announced = string(announcement), announced
	verifiedIn, _ := strconv.ParseUint(string(verifiedTerm), 10, 64) // Zero says that it never was.
	s.verified = !s.recovering && c.ranSince(verifiedIn, header.RaftTerm)
	var answer rollCallAnswer
	s.listed = json.Unmarshal(own, &answer) == nil && answer.Run == c.run

	seen := c.epoch.Load()
	if now := (epoch{header.RaftTerm, string(planner), string(unlisted)}); seen == nil || seen.epoch != now {
		seen = &seenEpoch{now, time.Now()}
		c.epoch.Store(seen)
	}
	s.seenEpoch = *seen
	return s, err
}

// NoteUnlisted is the write that goes with taking a process off the roll. If that still runs, it may hold a lease, which changes then wait out.
func NoteUnlisted() etcd.Op { return etcd.OpPut(unlistedKey, rand.Text()) }

// tryToVerify waits only briefly. The watch extends no lease until control is verified, so a round follows a failure and tries again.
func (r *Relay) tryToVerify(s standing) {
	if s.verified || s.recovering {
		return
	}
	verifying := r.rounds.DoChan("verify", func() (any, error) {
		ctx, cancel := context.WithTimeout(context.Background(), 2*tablesLease)
		defer cancel()
		return nil, r.verify(ctx, s)
	})
	select {
	case <-verifying:
	case <-time.After(relayEvery):
	}
}

// verify has control count again from the term of s, once it has all of a confirmed copy.
// That is confirmed after s was read, so that it has all that earlier terms have answered.
func (r *Relay) verify(ctx context.Context, s standing) error {
	c := r.Client
	if !c.confirmed.within(tablesLease) && !r.poll(ctx).confirms() {
		return errors.New("too few nodes answer")
	}
	if _, err := c.Fresh(ctx); err != nil {
		return err
	}
	_, err := c.link.Txn(ctx, Unchanged(verifiedKey, s.verifiedAt), etcd.OpPut(verifiedKey, strconv.FormatUint(s.raftTerm, 10)))
	return err
}

// Recovering reports whether control waits to hear from every node.
func (c *Client) Recovering(ctx context.Context) (bool, error) {
	s, err := c.standing(ctx)
	return s.recovering, err
}
