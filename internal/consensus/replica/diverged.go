package replica

import (
	"time"

	"quorate/internal/consensus/protocol"
	"quorate/internal/consensus/protocol/pb"
)

// recheckGap spaces a replica's checks of itself while a vote stays split.
const recheckGap = time.Second

// markDiverged takes the replica out of votes and reads until it has a snapshot.
func (p *repo) markDiverged(reason string) {
	if p.row == nil || p.row.Diverged || p.place == nil {
		return
	}
	diverged.Inc()
	p.replica.Log.Warn("replica is wrong", "repo", p.name, "position", p.published(), "reason", reason)
	p.row = &pb.Row{State: p.row.State, Recorded: p.row.Recorded, Diverged: true}
	p.repair.unflagged = true
	for _, n := range p.runs {
		p.dropRun(n)
	}
	p.release(false, func(waiter) bool { return true })
	p.watch()
}

func (p *repo) flag() {
	p.exclusively(func() error { return p.replica.Store.MarkDiverged(p.name) }, func(err error) {
		if p.repair.unflagged = err != nil; err != nil {
			p.replica.failed("flag", p.name, err)
			p.pause(failurePause)
		}
	})
}

// dissent deals with a vote that differed from others'. With no majority to
// say who is wrong, the digest does.
func (p *repo) dissent(d *pb.Dissent) {
	if !p.group.member() { // The flag would outlive the group's data.
		return
	}
	if d.Outvoted {
		p.markDiverged("outvoted")
		return
	}
	if now := p.env.Now(); now.Sub(p.repair.checkedAt) >= recheckGap {
		p.repair.checkedAt = now
		look(p, func(v View) (protocol.Digest, error) {
			var digest protocol.Digest
			err := v.Refs("", func(ref *pb.Ref) bool {
				digest.Change(ref.Name, nil, ref.Id)
				return true
			})
			if err == nil && digest != protocol.ParseDigest(v.Row().State.GetDigest()) {
				err = errDigest
			}
			return digest, err
		}, func(protocol.Digest, error) { p.advance() })
	}
}

// Suspect marks a repository diverged, as something outside the replica found it damaged.
func (r *Replica) Suspect(name string) {
	r.repo(name).receive(request{Message: &pb.Message{
		Repo: name, Body: &pb.Message_Dissent{Dissent: &pb.Dissent{Outvoted: true}},
	}})
}
