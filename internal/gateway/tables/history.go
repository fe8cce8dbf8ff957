package tables

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	"quorate/internal/git"
	"quorate/internal/git/pack"
	"quorate/internal/protocol/pb"
)

// forgetTries is how often ForgetHistory begins again because a row was written meanwhile.
const forgetTries = 20

// ForgetHistory gives a table a commit with the same rows and no parent. A prune then frees the rows that it once had.
func (ts *Tables) ForgetHistory(ctx context.Context, t Table, format git.Format) (err error) {
	for range forgetTries {
		if err = ts.tryToForget(ctx, t, format); !errors.Is(err, errContended) {
			break
		}
	}
	return err
}

func (ts *Tables) tryToForget(ctx context.Context, t Table, format git.Format) error {
	what := &pb.Browse_Objects{Paths: [][]byte{nil}, MaxBytes: MaxRowBytes, FromEvents: true}
	found, err := ts.ask(ctx, t, &pb.Browse{Revs: [][]byte{[]byte(t.Ref)}, What: &pb.Browse_Objects_{Objects: what}})
	if err != nil {
		return err
	}
	last := found.Objects[0]
	if header, isCommit := format.ParseCommit(last.Data); !isCommit || header.FirstParent().IsZero() {
		return nil
	}
	treeLine, _, _ := bytes.Cut(last.Data, []byte("\n"))
	text := fmt.Appendf(nil, "%s\nauthor %s\ncommitter %[2]s\n\nForget earlier rows\n", treeLine, signature())
	id, err := format.Hash(git.Commit, text)
	if err != nil {
		return err
	}
	var packed bytes.Buffer
	w := pack.NewWriter(&packed, format, 1)
	w.Object(id, git.Commit, text)
	if _, err := w.Close(); err != nil {
		return err
	}
	return ts.push(ctx, t, &pb.Update{Ref: t.Ref, Old: last.Id, New: id.Bytes()}, packed.Bytes(), nil)
}
