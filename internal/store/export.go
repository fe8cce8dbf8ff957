package store

import (
	"fmt"
	"io"
	"os"
)

// Exported describes what Export wrote.
type Exported struct {
	Position uint64 `json:"position"`
	Refs     int    `json:"refs"`
	// Recorded says that the replica holds a later entry, which is not published and is left out.
	Recorded bool `json:"recorded"`
	// Wrong says that the replica was waiting for repair.
	Wrong bool `json:"wrong"`
}

// Export writes one replica in a stopped node's data folder as an ordinary
// bare repository at out, which must be absent or empty. The log and the database are only read.
func Export(dir, repo, out string) (Exported, error) {
	if children, _ := os.ReadDir(out); len(children) > 0 {
		return Exported{}, fmt.Errorf("%s is not empty", out)
	}
	s, err := Open(Options{Dir: dir, readOnly: true})
	if err != nil {
		return Exported{}, err
	}
	defer s.Close()
	v, err := s.Read(repo)
	if err != nil {
		return Exported{}, err
	}
	defer v.Close()
	row := v.Row()
	if !row.State.Exists() {
		return Exported{}, fmt.Errorf("%s holds no repository %q", dir, repo)
	}
	if err := v.layOut(out, copyFile); err != nil {
		return Exported{}, err
	}
	return Exported{row.State.Position, v.h.refs.Len(), row.Recorded != nil, row.Wrong}, syncTree(out)
}

func copyFile(from, to string) error {
	file, err := os.Open(from)
	if err != nil {
		return err
	}
	defer file.Close()
	return writeFile(to, func(w io.Writer) error {
		_, err := io.Copy(w, file)
		return err
	})
}
