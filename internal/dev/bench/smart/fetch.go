package smart

import (
	"bytes"
	"errors"
	"fmt"
	"net/http"

	"quorate/internal/dev/bench/content"
	"quorate/internal/git/wire"
)

// command begins a request of protocol 2 in the session's body.
func (s *Session) command(repo, command string, arguments ...string) request {
	s.body = wire.Append(s.body[:0], "command=", command, "\n")
	s.body = append(wire.Append(s.body, "object-format=sha1\n"), wire.DelimPacket...)
	for _, argument := range arguments {
		s.body = wire.Append(s.body, argument, "\n")
	}
	return request{
		method:  http.MethodPost,
		path:    [3]string{"/", repo, ".git/git-upload-pack"},
		headers: "Git-Protocol: version=2\r\nContent-Type: application/x-git-upload-pack-request\r\n",
	}
}

// Fetch returns the pack that leads from have to want. Arguments are those of protocol 2, such as thin-pack.
func (s *Session) Fetch(repo string, want, have content.ID, arguments ...string) ([]byte, error) {
	r := s.command(repo, wire.CommandFetch, arguments...)
	s.body = wire.Append(wire.Append(s.body, "no-progress\n"), "ofs-delta\n")
	s.body = wire.AppendID(wire.AppendID(s.body, "want ", want[:], "\n"), "have ", have[:], "\n")
	s.body = append(wire.Append(s.body, "done\n"), wire.FlushPacket...)
	if err := s.repeatable(r, &s.answer); err != nil {
		return nil, err
	}
	section, bands := cutPacket(s.answer.Bytes())
	if string(section) != "packfile\n" {
		return nil, fmt.Errorf("no pack: %.200s", bytes.TrimSpace(section))
	}
	return joinBand(bands)
}

// joinBand gathers the data band in place.
func joinBand(packets []byte) ([]byte, error) {
	data := packets[:0]
	for string(packets) != wire.FlushPacket {
		var payload []byte
		switch payload, packets = cutPacket(packets); {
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
