// Package backup moves repositories into and out of a cluster: import,
// backup and restore. It is a client of the gateways, so every write is voted
// on, and it speaks Git's protocol to them itself, so no other process sees the token.
package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cenkalti/backoff/v5"
	"github.com/dustin/go-humanize"
	"golang.org/x/sync/errgroup"

	"quorate/internal/api/types"
	"quorate/internal/base/bucket"
	"quorate/internal/protocol"
	"quorate/internal/tools/client"
)

const (
	maxAttempts = 5
	firstRetry  = 250 * time.Millisecond
	progressGap = 2 * time.Second
)

// Transfer is one run of a command.
type Transfer struct {
	Client *client.Client
	// Parallel is how many repositories are worked on at once.
	Parallel int
	// SliceBytes is the size above which a history is sent in several pushes.
	SliceBytes int64
	// Force allows an import or a restore to overwrite what others wrote.
	Force bool
	// DryRun has a restore say what it would change, and change nothing.
	DryRun bool
	// Progress is sent a line every few seconds.
	Progress io.Writer
	// WrapBucket, unless nil, comes between a backup or a restore and its files, so that a test can make requests fail.
	WrapBucket func(bucket.Bucket) bucket.Bucket

	moved atomic.Int64
	// pins has the generation that each name had when the run first found a repository there.
	pins sync.Map

	mu    sync.Mutex
	notes []Note
}

func (t *Transfer) wrap(b bucket.Bucket) bucket.Bucket {
	if t.WrapBucket == nil {
		return b
	}
	return t.WrapBucket(b)
}

// refuseEarlier fails if the cluster is at a level before protocol.OldestLevel. Its own release could not read
// the backup that this one writes, and it would drop parts of what a restore sends.
// If the cluster does not say, the run goes on: a token that covers only some repositories may not ask.
func (t *Transfer) refuseEarlier(ctx context.Context) error {
	if status, err := t.Client.GetStatus(ctx); err == nil && status.Level < protocol.OldestLevel {
		return fmt.Errorf("the cluster is at level %d, so use its own release of this command, or upgrade it; %s", status.Level, protocol.UpgradeStep)
	}
	return nil
}

// Report is how a run ended.
type Report struct {
	Changed   int `json:"changed"`
	Unchanged int `json:"unchanged"`
	// Elsewhere counts the repositories of a backup that the cluster does not have, or has under another prefix.
	Elsewhere int `json:"elsewhere,omitempty"`
	// Bytes counts the packs sent to and taken from the cluster.
	Bytes  int64     `json:"bytes"`
	Failed []Failure `json:"failed"`
	Notes  []Note    `json:"notes,omitempty"`
}

// Note is something to know about a repository that did not make it fail.
type Note struct {
	Name string `json:"name"`
	Text string `json:"text"`
}

func (t *Transfer) note(name, format string, args ...any) {
	note := Note{name, fmt.Sprintf(format, args...)}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.notes = append(t.notes, note)
}

// Failure is why one repository was not transferred.
type Failure struct {
	Name  string `json:"name"`
	Error string `json:"error"`
}

// job transfers one repository. It may be repeated after a failure at any point.
type job func(ctx context.Context, name string) (changed bool, err error)

// errTransient is wrapped by a failure that may not happen again.
var errTransient = errors.New("try again")

// each runs a job for every name. One that fails stops no other.
func (t *Transfer) each(ctx context.Context, names []string, do job) (Report, error) {
	return t.inTurns(ctx, [][]string{names}, do)
}

// inTurns is each for several lists of names, one after another.
func (t *Transfer) inTurns(ctx context.Context, turns [][]string, do job) (Report, error) {
	total := len(slices.Concat(turns...))
	report, began := Report{Failed: []Failure{}}, time.Now()
	var mu sync.Mutex
	defer every(progressGap, func() {
		mu.Lock()
		defer mu.Unlock()
		fmt.Fprintf(t.Progress, "%v: %d of %d repositories, %d failed, %s\n", time.Since(began).Round(time.Second),
			report.Changed+report.Unchanged+len(report.Failed), total, len(report.Failed), humanize.IBytes(uint64(t.moved.Load())))
	})()
	run := func(ctx context.Context, name string) error {
		changed, err := persist(ctx, name, do)
		if err != nil && ctx.Err() == nil && !t.reachable(ctx, err) {
			return fmt.Errorf("%s: %w", name, err)
		}
		mu.Lock()
		defer mu.Unlock()
		switch {
		case err == nil && changed:
			report.Changed++
		case err == nil:
			report.Unchanged++
		case ctx.Err() != nil:
			return errors.New("interrupted: run it again to go on")
		default:
			report.Failed = append(report.Failed, Failure{name, err.Error()})
		}
		return nil
	}
	var err error
	for i := 0; i < len(turns) && err == nil; i++ {
		jobs, ctx := errgroup.WithContext(ctx)
		jobs.SetLimit(t.Parallel)
		for _, name := range turns[i] {
			jobs.Go(func() error { return run(ctx, name) })
		}
		err = jobs.Wait()
	}
	mu.Lock()
	defer mu.Unlock()
	report.Bytes = t.moved.Load()
	slices.SortFunc(report.Failed, func(a, b Failure) int { return strings.Compare(a.Name, b.Name) })
	report.Notes = t.takeNotes()
	return report, err
}

func (t *Transfer) takeNotes() (notes []Note) {
	t.mu.Lock()
	defer t.mu.Unlock()
	notes, t.notes = t.notes, nil
	slices.SortFunc(notes, func(a, b Note) int { return cmp.Or(strings.Compare(a.Name, b.Name), strings.Compare(a.Text, b.Text)) })
	return slices.Compact(notes) // A job that is repeated says the same again.
}

// reachable reports whether, after one job's failure, others can hope to succeed.
func (t *Transfer) reachable(ctx context.Context, failure error) bool {
	_, err := t.Client.URL(ctx)
	return err == nil && client.Status(failure) != http.StatusUnauthorized && !errors.Is(failure, bucket.ErrUnreachable)
}

// every calls fn at intervals until the function that it returns is called.
func every(gap time.Duration, fn func()) (stop func()) {
	ticker, stopped := time.NewTicker(gap), make(chan struct{})
	go func() {
		for {
			select {
			case <-ticker.C:
				fn()
			case <-stopped:
				return
			}
		}
	}()
	return func() { stopped <- struct{}{} }
}

// persist repeats a job through a failover.
func persist(ctx context.Context, name string, do job) (changed bool, err error) {
	if err := cmp.Or(ctx.Err(), protocol.ValidRepoName(name)); err != nil {
		return false, err
	}
	err = retry(ctx, func() error {
		more, err := do(ctx, name)
		changed = changed || more
		return err
	})
	return changed, err
}

// retry repeats do while its failure is transient.
func retry(ctx context.Context, do func() error) error {
	_, err := backoff.Retry(ctx, func() (struct{}, error) {
		err := do()
		if !transient(err) {
			err = backoff.Permanent(err)
		}
		return struct{}{}, err
	}, backoff.WithBackOff(&backoff.ExponentialBackOff{InitialInterval: firstRetry, Multiplier: 2, MaxInterval: time.Minute}),
		backoff.WithMaxTries(maxAttempts), backoff.WithMaxElapsedTime(0))
	return err
}

func transient(err error) bool {
	_, network := errors.AsType[*net.OpError](err)
	return network || errors.Is(err, errTransient) || errors.Is(err, io.ErrUnexpectedEOF) || errors.Is(err, io.EOF) ||
		errors.Is(err, bucket.ErrOvertaken) || client.Status(err) > http.StatusInternalServerError ||
		client.Status(err) == http.StatusNotFound && !absent(err)
}

// absent reports whether a gateway has said that a repository does not exist. A proxy with no route answers 404 too, in other words.
func absent(err error) bool {
	e, answered := errors.AsType[*types.Error](err)
	says := func(words string) bool { return strings.HasSuffix(e.Message, words) }
	return answered && e.Status == http.StatusNotFound &&
		(says("no such repository") || says("repository not found") || says("repository was deleted or made anew"))
}
