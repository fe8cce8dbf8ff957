package backup

// What is too much for one push is first put in the repository's stage, which no client sees. One write then makes it take effect.
// A run that fails leaves the stage, so that the next need not send the same again.

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"strings"

	"quorate/internal/api/types"
	"quorate/internal/protocol"
	"quorate/internal/tools/client"
)

// anySource is the source of a stage that gets nothing but references. Any run can put those right.
const anySource = "references"

// filler makes updates in a stage that has the present references. It returns the deletes of the slices that it made.
type filler func(stage remote, present refs, updates []update) (cleanup []update, _ error)

// fillStage returns the repository's stage, once that has exactly the references in goal.
func (r remote) fillStage(ctx context.Context, source string, goal refs, fill filler) (remote, error) {
	request := types.StageRequest{ObjectFormat: r.format.String(), Source: source}
	request.ForkOf, request.Updates = r.start.request(goal)
	opened, err := r.Client.OpenStage(ctx, r.name, request)
	if err != nil {
		return remote{}, err
	}
	stage := remote{Transfer: r.Transfer, name: opened.Name, format: r.format, generation: opened.Generation}
	present, err := stage.refs(ctx)
	own, cleanup := present.withoutSlices(), []update(nil)
	if updates := own.changes(goal); err == nil && len(updates) > 0 {
		cleanup, err = fill(stage, present, updates)
	}
	if err == nil {
		err = inBatches(append(cleanup, present.changes(own)...), maxUpdates, func(some []update) error { return stage.push(ctx, some, nil) })
	}
	if absent(err) || errors.Is(err, errMadeAnew) || errors.Is(err, errGone) {
		return stage, errors.New("its stage was destroyed meanwhile, by a purge, a prune or another run")
	}
	return stage, err
}

// replace has the repository take the references in goal, and all else that request names, from its stage.
func (r *remote) replace(ctx context.Context, goal refs, request types.ReplaceRequest) error {
	request.Digest, request.ObjectFormat = goal.digest(), r.format.String()
	var done types.Replaced
	write := func() (err error) {
		done, err = r.Client.Replace(ctx, r.name, request, r.sameGeneration())
		return err
	}
	err := write()
	for ; err == nil; err = retry(ctx, write) {
		if r.generation = done.Generation; done.Finished {
			return nil
		}
		request.Force, request.AfterPosition = true, 0
	}
	switch {
	case client.Status(err) == http.StatusBadRequest && strings.Contains(err.Error(), "keeps_tables"):
		return errors.New("a gateway of 0.8.0 would drop its files of Git LFS and its locks: upgrade the gateways, and run this again")
	case client.Status(err) != http.StatusPreconditionFailed:
		return err
	case strings.Contains(err.Error(), types.ErrGeneration.Message):
		return errMadeAnew
	}
	return fmt.Errorf("%w: %w", err, errTransient)
}

func (r refs) digest() string {
	var sum protocol.Digest
	for ref, id := range r {
		raw, _ := hex.DecodeString(id) // One that is no id has been refused by the stage.
		sum.Change(ref, nil, raw)
	}
	return hex.EncodeToString(sum.Bytes())
}

// withoutSlices also serves for the backups and repositories in which an earlier release has left some.
func (r refs) withoutSlices() refs {
	r = maps.Clone(r)
	maps.DeleteFunc(r, func(ref, _ string) bool { return strings.HasPrefix(ref, types.SliceRefs) })
	return r
}
