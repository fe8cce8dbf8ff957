package local

import (
	"context"
	"errors"
	"fmt"
	"net"
	"time"

	"quorate/internal/api/apiclient"
	"quorate/internal/auth"
	"quorate/internal/process"
)

const askTimeout = 2 * time.Second

// await waits until what was started is listening, and a push would succeed
// through every gateway that is not paused.
func (l *launch) await(ctx context.Context, timeout time.Duration) error {
	var died error
	err := poll(ctx, timeout, func() error {
		err := l.ready(ctx)
		if died = l.deaths(); died != nil {
			return nil
		}
		return err
	})
	if err != nil && ctx.Err() == nil {
		return fmt.Errorf("the cluster is not ready after %s: %w", timeout, err)
	} else if err != nil {
		return err
	}
	return died
}

func (l *launch) ready(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	open := false
	for _, m := range l.members {
		var err error
		switch {
		case process.Paused(m.pid):
		case m.Role == auth.Gateway:
			open, err = true, apiclient.New([]string{"http://" + m.Address(m.Port)}, "", nil).Ready(ctx)
		case m.ended != nil:
			err = listening(ctx, m)
		}
		if err != nil {
			return fmt.Errorf("%s: %w", m.Name, err)
		}
	}
	if !open {
		return errors.New("every gateway is paused")
	}
	return nil
}

func listening(ctx context.Context, m *member) error {
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", m.Address(m.Port))
	if err != nil {
		return err
	}
	return conn.Close()
}
