package push

import (
	"context"
	"math"
	"time"

	"quorate/internal/auth"
	"quorate/internal/consensus/router"
	"quorate/internal/gateway/sender"
	"quorate/internal/protocol/pb"
)

// trialTimeout is short, as the client's upload stands still meanwhile.
const trialTimeout = 500 * time.Millisecond

// trialSteps are those of a write that need no pack and change nothing. A push that they stop is not worth the nodes' time and space.
var trialSteps = []step{
	(*write).checkLimits,
	(*write).checkNames,
	(*write).checkRights,
	(*write).readView,
	(*write).checkPolicy,
}

// beginUpload has the nodes follow w's spool as it grows, if the push is likely to get as far as its staging.
// It decides nothing: once the pack is whole, the push takes every step.
func (w *write) beginUpload(writable auth.Writable) {
	ctx, cancel := context.WithTimeout(w.ctx, trialTimeout)
	defer cancel()
	trial := &write{
		Service: w.Service, ctx: ctx, repo: w.repo, push: w.push, prefixes: w.prefixes, writable: writable, transfer: w.transfer,
		pack: pack{about: &pb.Pack{Staged: true}}, sender: &sender.Sender{},
	}
	if w.staged || w.push.Key != "" || trial.take(trialSteps) != nextStep { // A rejection is submitted, to be kept under its key.
		return
	}
	w.pack.uploadLimit = math.MaxUint64
	if quota := trial.view.State.GetMeta().GetSettings().GetQuotaBytes(); quota > 0 && !w.transfer {
		size, _, err := router.SizeBytes(ctx, w.Repos.Cluster, w.repo)
		if err != nil || size >= quota {
			return
		}
		w.pack.uploadLimit = quota - size
	}
	w.pack.upload = w.Stager.Upload(w.Map.Config(w.Map.Group(w.repo)), w.repo, trial.submission(), w.pack.share())
}

// grew says that the spool has that many bytes now.
func (p *pack) grew(size int64) {
	if uint64(size) > p.uploadLimit {
		p.abandonUpload()
	} else if p.upload != nil {
		p.upload.Grew(size)
	}
}

func (p *pack) abandonUpload() {
	if p.upload != nil {
		p.upload.Abandon()
		p.upload = nil
	}
}
