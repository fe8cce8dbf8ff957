package git

import "bytes"

// Person returns the parts of the line that starts with field, such as "author ". Date is the seconds and the zone.
func (c CommitHeader) Person(field string) (name, email, date []byte) {
	line, _ := c.Field(field)
	name, rest, _ := bytes.Cut(bytes.TrimPrefix(line, []byte(field)), []byte("<"))
	email, _, _ = bytes.Cut(rest, []byte(">"))
	return bytes.TrimRight(name, " \t\r\n"), email, bytes.TrimSpace(rest[bytes.LastIndexByte(rest, '>')+1:])
}
