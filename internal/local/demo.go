package local

import (
	"context"
	"errors"
	"io"
)

// Demo shows a throw-away cluster at work.
func Demo(context.Context, string, io.Writer) error { return errors.ErrUnsupported }
