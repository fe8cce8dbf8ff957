package request

import (
	"context"
	"sync"
	"time"

	"quorate/internal/base/tenant"
)

// A Request is its own context. Most requests never wait for their context's end, so what that needs is made only when one does.

// lifetime is the part of a Request that ends when it is cancelled.
type lifetime struct {
	parent context.Context

	mu        sync.Mutex
	cancelled bool
	// awaited and end are nil until Done is called.
	awaited context.Context
	end     context.CancelFunc
}

type contextKey struct{}

// From returns the request that ctx serves. For other work it returns one that nobody will hear of.
func From(ctx context.Context) *Request {
	if r, ok := ctx.Value(contextKey{}).(*Request); ok {
		return r
	}
	return &Request{lifetime: lifetime{parent: ctx}, log: &Log{}, began: time.Now()}
}

// Value implements context.Context.
func (r *Request) Value(key any) any {
	if _, own := key.(contextKey); own {
		return r
	} else if _, asked := key.(tenant.UnbilledKey); asked && r.unbilled {
		return true
	}
	ctx, _ := r.present()
	return ctx.Value(key)
}

func (l *lifetime) present() (_ context.Context, cancelled bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.awaited != nil {
		return l.awaited, false
	}
	return l.parent, l.cancelled
}

func (l *lifetime) Deadline() (time.Time, bool) { return l.parent.Deadline() }

func (l *lifetime) Done() <-chan struct{} {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.awaited == nil {
		if l.awaited, l.end = context.WithCancel(l.parent); l.cancelled {
			l.end()
		}
	}
	return l.awaited.Done()
}

func (l *lifetime) Err() error {
	ctx, cancelled := l.present()
	if cancelled {
		return context.Canceled
	}
	return ctx.Err()
}

func (l *lifetime) cancel() {
	l.mu.Lock()
	end := l.end
	l.cancelled = true
	l.mu.Unlock()
	if end != nil {
		end()
	}
}
