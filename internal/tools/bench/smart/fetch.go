package smart

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"sync"

	"github.com/klauspost/compress/gzip"

	"quorate/internal/git/wire"
	"quorate/internal/tools/bench/content"
)

const version2 = "Git-Protocol: version=2\r\n"

// command begins a request of protocol 2 in the session's body. Before a session's first, it asks for the capabilities.
func (s *Session) command(repo, command string, arguments ...string) (request, error) {
	if s.greeted != repo {
		if err := s.discover(repo, "git-upload-pack", version2, &s.answer); err != nil {
			return request{}, err
		}
		s.greeted = repo
	}
	s.body = wire.Append(wire.Append(s.body[:0], "command=", command, "\n"), "agent=", agent)
	s.body = append(wire.Append(s.body, "object-format=sha1"), wire.DelimPacket...)
	for _, argument := range arguments {
		s.body = wire.Append(s.body, argument, "\n")
	}
	return request{
		method:  http.MethodPost,
		path:    [3]string{"/", repo, ".git/git-upload-pack"},
		headers: version2 + "Content-Type: application/x-git-upload-pack-request\r\nAccept: application/x-git-upload-pack-result\r\n",
	}, nil
}

// Fetch returns the pack that leads from haves to want. Arguments are those of protocol 2, such as thin-pack.
func (s *Session) Fetch(repo string, want content.ID, haves []content.ID, arguments ...string) ([]byte, error) {
	return s.fetch(repo, nil, []content.ID{want}, haves, arguments)
}

// Sink takes a pack as it arrives. It is reset if the request is sent again.
type Sink interface {
	io.Writer
	Reset()
}

// FetchInto is Fetch for a pack that is too large for each of a thousand sessions to hold.
func (s *Session) FetchInto(sink Sink, repo string, wants, haves []content.ID, arguments ...string) error {
	_, err := s.fetch(repo, sink, wants, haves, arguments)
	return err
}

// fetch, like Git, says "done" only if the server is not ready after the first round.
func (s *Session) fetch(repo string, sink Sink, wants, haves []content.ID, arguments []string) ([]byte, error) {
	r, err := s.command(repo, wire.CommandFetch, arguments...)
	if err != nil {
		return nil, err
	}
	r.sink = sink
	s.body = wire.Append(wire.Append(s.body, "no-progress\n"), "ofs-delta\n")
	if !s.NoTags {
		s.body = wire.Append(s.body, "include-tag\n")
	}
	for _, want := range wants {
		s.body = wire.AppendID(s.body, "want ", want[:], "\n")
	}
	for _, have := range haves {
		s.body = wire.AppendID(s.body, "have ", have[:], "\n")
	}
	asked := len(s.body)
	for _, done := range [...]bool{len(haves) == 0, true} {
		s.body = s.body[:asked]
		if done {
			s.body = wire.Append(s.body, "done\n")
		}
		s.body = append(s.body, wire.FlushPacket...)
		if err := s.post(r); err != nil {
			return nil, err
		}
		for rest := s.answer.Bytes(); len(rest) > 0; {
			var line []byte
			line, rest = cutPacket(rest)
			if string(line) == "packfile\n" {
				return joinBand(rest)
			}
		}
		if !bytes.Contains(s.answer.Bytes(), []byte("acknowledgments\n")) {
			break
		}
	}
	return nil, fmt.Errorf("no pack: %.200s", bytes.TrimSpace(s.answer.Bytes()))
}

// gzipAboveBytes is the size beyond which Git compresses a request to fetch.
const gzipAboveBytes = 1024

var deflaters = sync.Pool{New: func() any {
	w, _ := gzip.NewWriterLevel(nil, gzip.BestSpeed) // The level is valid.
	return w
}}

// post sends the session's body, and leaves it as it was.
func (s *Session) post(r request) error {
	if plain := s.body; len(plain) > gzipAboveBytes {
		var packed bytes.Buffer
		w := deflaters.Get().(*gzip.Writer)
		w.Reset(&packed)
		_, _ = w.Write(plain) // It writes to memory.
		_ = w.Close()
		deflaters.Put(w)
		s.body, r.headers = packed.Bytes(), r.headers+"Content-Encoding: gzip\r\n"
		defer func() { s.body = plain }()
	}
	return s.repeatable(r, &s.answer)
}

// maxPacketBytes is the most that four hexadecimal digits can announce.
const maxPacketBytes = 1<<16 - 1

var packetRooms = sync.Pool{New: func() any { return new([maxPacketBytes]byte) }}

// divertPack copies the data band of an answer to sink, and its other packets to rest.
func divertPack(answer io.Reader, rest *bytes.Buffer, sink Sink) error {
	room := packetRooms.Get().(*[maxPacketBytes]byte)
	defer packetRooms.Put(room)
	sink.Reset()
	for {
		header := room[:packetHeaderBytes]
		if _, err := io.ReadFull(answer, header); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		size, err := strconv.ParseUint(string(header), 16, 16)
		if err != nil {
			return fmt.Errorf("%q does not begin a packet", header)
		}
		packet := room[:max(int(size), packetHeaderBytes)]
		payload := packet[packetHeaderBytes:]
		if _, err := io.ReadFull(answer, payload); err != nil {
			return err
		}
		if len(payload) == 0 || wire.Band(payload[0]) != wire.BandData {
			rest.Write(packet)
		} else if _, err := sink.Write(payload[1:]); err != nil {
			return err
		}
	}
}

// joinBand gathers the data band in place.
func joinBand(packets []byte) ([]byte, error) {
	data := packets[:0]
	for string(packets) != wire.FlushPacket {
		var payload []byte
		payload, packets = cutPacket(packets)
		switch {
		case len(payload) == 0:
			return nil, errors.New("the answer is cut off")
		case wire.Band(payload[0]) == wire.BandData:
			data = append(data, payload[1:]...)
		case wire.Band(payload[0]) != wire.BandProgress:
			return nil, fmt.Errorf("remote error: %.200s", bytes.Trim(payload, "\x03\n"))
		}
	}
	return data, nil
}
