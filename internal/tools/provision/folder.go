package provision

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"github.com/google/renameio/v2"

	"quorate/internal/auth"
)

// Folder is a cluster's folder, locked against other commands that change it.
type Folder struct {
	// Dir is absolute.
	Dir  string
	Plan Plan
	// Follow may be set before Save.
	Follow Follow
	// saved is how many of the plan's processes have their files.
	saved int
	lock  *os.File
}

// Create opens the folder at dir, which it makes if need be.
func Create(dir string) (*Folder, error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	return open(dir)
}

// Open opens the folder of a cluster that exists.
func Open(dir string) (*Folder, error) {
	if _, err := os.Stat(filepath.Join(dir, "plan.json")); errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("there is no cluster in %s", dir)
	}
	return open(dir)
}

func open(dir string) (f *Folder, err error) {
	f = &Folder{}
	f.Dir, err = filepath.Abs(dir)
	if err != nil {
		return nil, err
	}
	f.lock, err = os.Open(dir)
	if err != nil {
		return nil, err
	}
	err = syscall.Flock(int(f.lock.Fd()), syscall.LOCK_EX)
	if err == nil {
		err = readJSON(f.path("plan.json"), &f.Plan)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		f.Close()
		return nil, err
	}
	f.saved = len(f.Plan.Processes)
	return f, nil
}

// Close releases the lock. The folder may still be read.
func (f *Folder) Close() { _ = f.lock.Close() }

// Fresh reports whether the folder holds no cluster yet.
func (f *Folder) Fresh() bool { return f.saved == 0 }

// Added returns the processes that were planned since the last Save.
func (f *Folder) Added() []Process { return f.Plan.Processes[f.saved:] }

// Save writes the files of the added processes. Those of the others, which may have been edited, only learn of new controls.
func (f *Folder) Save() error {
	if err := cmp.Or(f.Plan.Check(), f.checkFollow()); err != nil || len(f.Added()) == 0 {
		return err
	}
	if f.Fresh() {
		if err := f.makeKeys(); err != nil {
			return err
		}
	}
	if f.Fresh() && f.Follow.Primary != "" {
		if err := f.enrol(); err != nil {
			return err
		}
	}
	if f.Fresh() && f.Plan.Local {
		if err := errors.Join(writeFile(f.UnfoundedFile(), nil), f.makeLFSFolder()); err != nil {
			return err
		}
	}
	if err := f.certify(f.Added()); err != nil {
		return err
	}
	for _, p := range f.Added() {
		if err := f.configure(p); err != nil {
			return err
		}
	}
	if err := f.introduceControls(); err != nil {
		return err
	}
	f.saved = len(f.Plan.Processes)
	return writeJSON(f.path("plan.json"), &f.Plan)
}

// ConfigFile returns the path of a process's configuration.
func (f *Folder) ConfigFile(p Process) string { return f.processFile(p, "config.toml") }

// ControlFile returns the path of the configuration of a control in dir. A retired one has none.
func ControlFile(dir string) (string, error) {
	f, err := Open(dir)
	if err != nil {
		return "", err
	}
	defer f.Close()
	controls := f.unretired(f.Plan.Of(auth.Control))
	if len(controls) == 0 {
		return "", fmt.Errorf("%s has no control's configuration", dir)
	}
	return f.ConfigFile(controls[0]), nil
}

// UnfoundedFile returns the path of a file that exists until up has made a local cluster's first map.
func (f *Folder) UnfoundedFile() string { return f.path("unfounded") }

// DataDir returns a local process's data folder.
func (f *Folder) DataDir(p Process) string { return f.path(p.Name) }

// StateDir returns a local process's state folder.
func (f *Folder) StateDir(p Process) string { return f.path("state", p.Name) }

// LogFile returns the path of a local process's log.
func (f *Folder) LogFile(p Process) string { return f.path("logs", p.Name+".log") }

func (f *Folder) processFile(p Process, name string) string {
	if f.Plan.Local {
		return f.path("config", p.Name, name)
	}
	return f.path("config", p.Host, p.Name, name)
}

func (f *Folder) path(parts ...string) string { return filepath.Join(f.Dir, filepath.Join(parts...)) }

func readJSON[T any](path string, value *T) error {
	text, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if err := json.Unmarshal(bytes.TrimPrefix(text, []byte("\ufeff")), value); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

func writeJSON[T any](path string, value *T) error {
	text, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		return err
	}
	return writeFile(path, append(text, '\n'))
}

// writeFile replaces a file in one step, readable only by its owner.
func writeFile(path string, text []byte) error {
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	return renameio.WriteFile(path, text, 0o600, renameio.WithTempDir(filepath.Dir(path)), renameio.WithStaticPermissions(0o600))
}
