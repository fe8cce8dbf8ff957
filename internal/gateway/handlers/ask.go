package handlers

import (
	"encoding/hex"
	"errors"
	"io"
	"mime"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"quorate/internal/api/types"
	"quorate/internal/gateway"
	"quorate/internal/gateway/request"
	"quorate/internal/git/browse"
	"quorate/internal/protocol/pb"
	"quorate/internal/services/reads"
)

// A day spares a busy page nearly every request, and bounds how long a client keeps what has been erased.
const cacheByID = "private, max-age=86400, immutable"

// answer is a replica's answer to a question, and the state that it is from.
type answer struct {
	*pb.Browsed
	state    *pb.State
	position uint64
	// body is the rest of a file or an archive, or nil.
	body io.ReadCloser
}

func (a answer) close() {
	if a.body != nil {
		_ = a.body.Close() // It only reads.
	}
}

// ask has a current replica answer a question, and calls use with the answer unless that is a failure.
func (s *Server) ask(c *call, q *pb.Browse, use func(answer) error) error {
	before := c.held.Bytes()
	a, err := s.browse(c, q)
	defer a.close()
	if s.copyEnds(c, err) {
		c.held.ShrinkTo(before)
		return s.ask(c, q, use)
	} else if err != nil {
		return err
	}
	if a.Failure != pb.Browsed_NONE {
		return failureOf(a.Browsed)
	}
	return use(a)
}

func (s *Server) browse(c *call, q *pb.Browse) (answer, error) {
	if err := c.held.Take(gateway.SessionBytes); err != nil {
		return answer{}, err
	}
	q.SeeHidden = c.admin()
	if c.token.InspectsPush {
		q.Push = c.token.ID
	}
	reading, body, err := s.Repos.Browse(c.Context(), c.repo, q, c.held, c.readable)
	if errors.Is(err, reads.ErrGeneration) {
		err = errNoRepo
	} else if errors.Is(err, reads.ErrGitStopped) || errors.Is(err, reads.ErrTooCostly) {
		err = problem(http.StatusUnprocessableEntity, "%v", err)
	}
	if err != nil {
		return answer{}, err
	}
	a := answer{reading.Browsed, reading.State, shown(reading.State), body}
	if err := c.route.Check(a.state); err != nil {
		return a, err
	}
	c.w.Header().Set(types.PositionHeader, strconv.FormatUint(a.position, 10))
	return a, c.readable(a.state)
}

func failureOf(b *pb.Browsed) *types.Error {
	status := http.StatusBadRequest
	switch b.Failure {
	case pb.Browsed_NOT_FOUND:
		status = http.StatusNotFound
	case pb.Browsed_OVER_LIMIT:
		status = http.StatusUnprocessableEntity
	case pb.Browsed_CONFLICT:
		status = http.StatusConflict
	}
	e := problem(status, "%s", b.Reason)
	for _, path := range b.Conflicts {
		e.Conflicts = append(e.Conflicts, types.EscapePath(path))
	}
	return e
}

// about returns a question about the path in the query, at those revisions.
func (c *call) about(revs ...string) *pb.Browse {
	q := &pb.Browse{Path: types.UnescapePath(c.query("path"))}
	for _, rev := range revs {
		q.Revs = append(q.Revs, []byte(types.UnescapeRef(rev)))
	}
	return q
}

// page adds the query's limit and cursor to a question. A cursor holds the ids that the first
// page's revisions came to and a count, so that all pages are of one history.
func (c *call) page(q *pb.Browse, usual, most int) error {
	limit, err := c.limitOr(usual, most)
	q.Limit = uint32(limit)
	if err != nil || c.query("after") == "" {
		return err
	}
	parts := strings.Split(c.query("after"), ".")
	revs := parts[:len(parts)-1]
	skip, err := strconv.ParseUint(parts[len(revs)], 10, 31)
	if err != nil || slices.ContainsFunc(revs, func(rev string) bool { id, _ := parseID(rev); return id == nil }) {
		return invalid("after must be the next of the page before")
	}
	q.Skip = uint32(skip)
	if len(revs) > 0 {
		q.Revs = c.about(revs...).Revs
	}
	return nil
}

func (a answer) ids() string { return joinIDs(a.Resolved) }

func joinIDs(raw [][]byte) string {
	ids := make([]string, len(raw))
	for i, id := range raw {
		ids[i] = hex.EncodeToString(id)
	}
	return strings.Join(ids, ".")
}

func (a answer) next() string {
	if a.MoreAfter == 0 {
		return ""
	}
	return a.ids() + "." + strconv.Itoa(int(a.MoreAfter))
}

// askCached is ask for an answer that follows from a few ids, which are therefore its ETag.
func (s *Server) askCached(c *call, q *pb.Browse, use func(answer) error) error {
	tag, _, _ := strings.Cut(c.Header.Get("If-None-Match"), ",")
	for text := range strings.SplitSeq(strings.Trim(tag, ` W/"`), ".") {
		if id, _ := parseID(text); id != nil {
			q.Cached = append(q.Cached, id)
		}
	}
	return s.ask(c, q, func(a answer) error {
		header, version := c.w.Header(), browse.Version(a.Browsed)
		header.Set("ETag", `W/"`+joinIDs(version)+`"`) // Weak, as the position in a body changes.
		header.Set("Vary", "Authorization")
		header.Set("Cache-Control", "private, no-cache")
		if slices.EqualFunc(q.Revs, version, func(rev, id []byte) bool { return strings.EqualFold(string(rev), hex.EncodeToString(id)) }) {
			header.Set("Cache-Control", cacheByID)
		}
		if a.Unchanged {
			c.w.WriteHeader(http.StatusNotModified)
			return nil
		}
		return use(a)
	})
}

// download sends users' bytes as something that no browser shows or runs.
func (s *Server) download(c *call, mediaType, name string, body io.Reader) error {
	header := c.w.Header()
	header.Set("Content-Type", mediaType)
	header.Set("Content-Disposition", mime.FormatMediaType("attachment", map[string]string{"filename": strings.ToValidUTF8(name, "_")}))
	header.Set("Content-Security-Policy", "default-src 'none'; sandbox")
	c.stream(body)
	return nil
}

// stream sends the body of an answer as it is read.
func (c *call) stream(body io.Reader) {
	piece, release := gateway.LongBuffer()
	defer release()
	for {
		n, reading := body.Read(piece)
		_, writing := c.w.Write(piece[:n])
		switch {
		case writing != nil:
			request.From(c.Context()).End(request.Abandoned, writing.Error())
			return
		case errors.Is(reading, io.EOF):
			return
		case reading != nil:
			gateway.End(request.From(c.Context()), reading)
			panic(http.ErrAbortHandler) // The status has been sent. Only a broken connection says that the rest is missing.
		}
	}
}
