package reads

import (
	"context"
	"encoding/binary"
	"errors"
	"io"

	"quorate/internal/base/jobs"
	"quorate/internal/protocol/pb"
	"quorate/internal/services/reads/spool"
	"quorate/internal/store"
)

// AnswerBrowse is the Service.Answer of a node. It writes the length of a
// pb.Reading in four bytes, that message, and then the body if the answer has one.
func AnswerBrowse(ctx context.Context, view *store.View, encoded []byte, w io.Writer) error {
	question := &pb.Browse{}
	if err := question.UnmarshalVT(encoded); err != nil {
		return err
	}
	answer, err := view.BrowseLarge(ctx, question)
	if err != nil {
		return err
	}
	defer answer.Close()
	reading := &pb.Reading{State: view.Row().State, Browsed: answer.Browsed}
	size := reading.SizeVT()
	message := binary.BigEndian.AppendUint32(make([]byte, 0, 4+size), uint32(size))[:4+size]
	if _, err := reading.MarshalToSizedBufferVT(message[4:]); err != nil {
		return err
	}
	if !answer.ReadsRepo {
		view.Close() // An archive may take minutes, and a view holds up maintenance.
	}
	_, err = w.Write(message)
	if err != nil || answer.Body == nil {
		return err
	}
	return answer.Body(ctx, w)
}

// Browse asks a question whose answer does not fit a message. Take is told the size of the
// reading before that is read into memory. The caller must close the body, which may be empty.
func (c *Client) Browse(ctx context.Context, q Question, answers *spool.Spool, take func(bytes int64) error) (*pb.Reading, io.ReadCloser, error) {
	spooled, err := c.Compute(ctx, q, answers)
	if err != nil {
		return nil, nil, err
	}
	body := jobs.SharedTransfers().Reader(ctx, q.From.Repo, q.Subject, spooled.Stream(ctx))
	reading, err := readReading(body, take)
	if err != nil {
		return nil, nil, errors.Join(err, body.Close())
	}
	return reading, body, nil
}

func readReading(from io.Reader, take func(int64) error) (*pb.Reading, error) {
	var length uint32
	if err := binary.Read(from, binary.BigEndian, &length); err != nil {
		return nil, err
	}
	if err := take(int64(length)); err != nil {
		return nil, err
	}
	message, reading := make([]byte, length), &pb.Reading{}
	if _, err := io.ReadFull(from, message); err != nil {
		return nil, err
	}
	return reading, reading.UnmarshalVT(message)
}
