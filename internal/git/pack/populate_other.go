//go:build !linux

package pack

import "errors"

func populatePages([]byte) error { return errors.ErrUnsupported }
