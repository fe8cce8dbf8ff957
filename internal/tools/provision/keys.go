package provision

import (
	"bytes"
	"crypto/tls"
	"errors"
	"io/fs"
	"os"
	"slices"

	"golang.org/x/sync/errgroup"

	"quorate/internal/auth"
)

// Files in keys/, which are copied under the same names to the processes that need them.
const (
	// trusted has the certificate of the authority and, during a rotation, of the other one too.
	trusted  = "ca.crt"
	tokenKey = "token.key"
	hostKey  = "ssh_host_key"
)

// Files that never leave keys/. Each holds a certificate and its key.
const (
	authority     = "authority.pem"
	nextAuthority = "next-authority.pem"
)

func (f *Folder) keyFile(name string) string { return f.path("keys", name) }

func (f *Folder) makeKeys() error {
	return errors.Join(f.makeKey(tokenKey, auth.NewTokenKey), f.makeKey(hostKey, auth.NewHostKey), f.makeAuthority(authority, nil))
}

func (f *Folder) makeKey(name string, generate func() ([]byte, error)) error {
	key, err := generate()
	if err != nil {
		return err
	}
	return writeFile(f.keyFile(name), key)
}

// makeAuthority writes a new authority to a file, and has it trusted beside others.
func (f *Folder) makeAuthority(name string, others []byte) error {
	pair, err := auth.NewAuthority()
	if err != nil {
		return err
	}
	if err := writeFile(f.keyFile(trusted), slices.Concat(others, pair.Cert)); err != nil {
		return err
	}
	return writeFile(f.keyFile(name), slices.Concat(pair.Cert, pair.Key))
}

func (f *Folder) authority() (*auth.Authority, error) {
	text, err := os.ReadFile(f.keyFile(authority))
	if err != nil {
		return nil, err
	}
	return auth.OpenAuthority(auth.KeyPair{Cert: text, Key: text})
}

// OperatorKey has the authority in dir issue a key like a process's. It is not stored.
func OperatorKey(dir string) (*tls.Certificate, error) {
	ca, err := (&Folder{Dir: dir}).authority()
	if err != nil {
		return nil, err
	}
	files, err := ca.Issue(auth.Identity{Name: "operator", Role: auth.Control})
	if err != nil {
		return nil, err
	}
	pair, err := tls.X509KeyPair(files.Cert, files.Key)
	return &pair, err
}

// certify gives each process new certificates, and copies of the shared files that it needs.
func (f *Folder) certify(processes []Process) error {
	ca, err := f.authority()
	if err != nil {
		return err
	}
	var group errgroup.Group
	group.SetLimit(32) // Each file waits for an fsync.
	for _, p := range processes {
		group.Go(func() error { return f.certifyOne(ca, p) })
	}
	return group.Wait()
}

func (f *Folder) certifyOne(ca *auth.Authority, p Process) error {
	pair, err := ca.Issue(auth.Identity{Name: p.Name, Role: p.Role})
	if err != nil {
		return err
	}
	files, shared := map[string][]byte{"tls.crt": pair.Cert, "tls.key": pair.Key}, []string{trusted}
	// An operator may have put their own host keys or HTTPS certificate here, and have no other copy.
	if p.Role == auth.Gateway {
		shared = append(shared, tokenKey)
		if f.isEnrolled() {
			shared = append(shared, followFile)
		}
		if _, err := os.Stat(f.processFile(p, hostKey)); errors.Is(err, fs.ErrNotExist) {
			shared = append(shared, hostKey)
		}
	}
	present, err := os.ReadFile(f.processFile(p, "https.crt"))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if p.Role == auth.Gateway && f.Plan.https() && (len(present) == 0 || auth.IsIssuedHTTPS(present)) {
		pair, err = ca.IssueHTTPS(p.Host)
		if err != nil {
			return err
		}
		files["https.crt"], files["https.key"] = pair.Cert, pair.Key
	}
	for _, name := range shared {
		files[name], err = os.ReadFile(f.keyFile(name))
		if err != nil {
			return err
		}
	}
	for name, text := range files {
		if err := writeFile(f.processFile(p, name), text); err != nil {
			return err
		}
	}
	return nil
}

// Renew gives every process new certificates, in place of those that the cluster issued.
func (f *Folder) Renew() error { return f.certify(f.unretired(f.Plan.Processes)) }

// unretired leaves out the processes whose folders have been deleted.
func (f *Folder) unretired(processes []Process) []Process {
	return slices.DeleteFunc(slices.Clone(processes), func(p Process) bool {
		_, err := os.Stat(f.processFile(p, ""))
		return errors.Is(err, fs.ErrNotExist)
	})
}

// The steps that replace the authority. Each must reach every machine before the next.

// AddAuthority makes the next authority, and has it trusted.
func (f *Folder) AddAuthority() error {
	if f.switching() {
		return nil
	}
	others, err := os.ReadFile(f.keyFile(trusted))
	if err != nil {
		return err
	}
	return f.makeAuthority(nextAuthority, others)
}

// SwitchAuthority has the next authority sign from now on. It may be repeated until the old one is dropped.
func (f *Folder) SwitchAuthority() error {
	if f.switching() {
		return os.Rename(f.keyFile(nextAuthority), f.keyFile(authority))
	}
	ca, err := f.authority()
	if err != nil {
		return err
	}
	all, err := os.ReadFile(f.keyFile(trusted))
	if older, isNewest := bytes.CutSuffix(all, ca.Certificate()); err == nil && (!isNewest || len(older) == 0) {
		return errors.New("there is no next authority: add one first")
	}
	return err
}

// DropAuthorities has only the authority that signs trusted.
func (f *Folder) DropAuthorities() error {
	if f.switching() {
		return errors.New("the old authority still signs: switch first")
	}
	ca, err := f.authority()
	if err != nil {
		return err
	}
	return writeFile(f.keyFile(trusted), ca.Certificate())
}

func (f *Folder) switching() bool {
	_, err := os.Stat(f.keyFile(nextAuthority))
	return !errors.Is(err, fs.ErrNotExist)
}
