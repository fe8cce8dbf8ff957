package backup

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"quorate/internal/git"
	"quorate/internal/git/stock"
)

// origin is a source that Git must fetch from. Git runs with no more of the operator's configuration than reaches it.
type origin struct {
	url        string
	flags, env []string
}

// helper hands Git the credentials that were in a URL, where its children's arguments would show them.
const helper = `!f() { printf 'username=%s\npassword=%s\n' "$SOURCE_USER" "$SOURCE_PASSWORD"; }; f`

// withOrigin calls use with the source at an address.
func (i *importer) withOrigin(ctx context.Context, address string, use func(origin) error) error {
	dir, err := tempDir("quorate-source-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	file := filepath.Join(dir, "config")
	o, err := newOrigin(address, reachingEnvironment(file))
	if err != nil {
		return err
	}
	reaching, rewriting, err := operatorsSettings(ctx, o.url)
	if err == nil {
		err = writeSettings(file, reaching)
	}
	// A rewritten URL may be the only way in, as from HTTPS to SSH. But it may also name a mirror, with other contents.
	if err == nil && len(rewriting) > 0 && !o.answers(ctx) {
		i.note(i.name, "Git cannot read %s as it is written, so your url.*.insteadOf setting was applied to it", o.url)
		err = writeSettings(file, append(reaching, rewriting...))
	}
	if err != nil {
		return err
	}
	return use(o)
}

func newOrigin(address string, env []string) (origin, error) {
	o := origin{url: address, env: env, flags: []string{
		"-c", "gc.auto=0", "-c", "maintenance.auto=false", "-c", "core.hooksPath=" + os.DevNull,
		"-c", "init.defaultBranch=master", // A clone's guess where the source names no branch, which would differ between versions of Git.
	}}
	if !strings.HasPrefix(address, "http://") && !strings.HasPrefix(address, "https://") {
		return o, nil
	}
	u, err := url.Parse(address)
	if err != nil {
		return o, errors.New("the source's URL is not valid") // Its error would quote the password.
	}
	password, _ := u.User.Password()
	password = cmp.Or(password, os.Getenv("QUORATE_SOURCE_TOKEN"))
	if u.User != nil || password != "" {
		o.env = append(o.env, "SOURCE_USER="+cmp.Or(u.User.Username(), "git"), "SOURCE_PASSWORD="+password)
		key := "credential." + u.Scheme + "://" + u.Host + ".helper="
		u.User = nil
		o.url, o.flags = u.String(), append(o.flags, "-c", key, "-c", key+helper)
	}
	return o, nil
}

// answerTime is for a host whose packets a firewall drops.
const answerTime = 30 * time.Second

// answers reports whether the source can be read without asking the user anything.
func (o origin) answers(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, answerTime)
	defer cancel()
	cmd := stock.Git{Limits: stock.Unknown.Limits()}.Command(ctx, append(slices.Clip(o.flags), noRepository, "ls-remote", "--heads", "--", o.url)...)
	cmd.Env, cmd.SysProcAttr = o.env, &syscall.SysProcAttr{Setsid: true} // With no terminal, neither Git nor SSH can prompt.
	return cmd.Run() == nil
}

func (o origin) git(ctx context.Context, input []byte, args ...string) ([]byte, error) {
	return runGit(ctx, o.env, input, slices.Concat(o.flags, args)...)
}

// runGit keeps Git in this process group, unlike stock.Git, so that it can prompt for a password.
func runGit(ctx context.Context, env []string, input []byte, args ...string) ([]byte, error) {
	var out bytes.Buffer
	cmd := exec.CommandContext(ctx, "git", args...)
	cmd.Env, cmd.Stdin, cmd.Stdout = env, bytes.NewReader(input), &out
	err := stock.Run(&stock.Cmd{Cmd: cmd, Limits: stock.Unknown.Limits()})
	if err != nil {
		_, said, _ := strings.Cut(err.Error(), strings.Join(cmd.Args, " ")+": ")
		err = errors.New("reading the source: " + said)
	}
	return out.Bytes(), err
}

// list returns the references and HEAD, but cannot tell the format.
func (o origin) list(ctx context.Context) (contents, error) {
	listing, err := o.git(ctx, nil, noRepository, "ls-remote", "--symref", "--", o.url)
	c := contents{refs: parseRefs(listing)}
	for line := range strings.Lines(string(listing)) {
		if rest, ok := strings.CutPrefix(line, "ref: "+branches); ok && strings.HasSuffix(rest, "\tHEAD\n") {
			c.head = branches + strings.TrimSuffix(rest, "\tHEAD\n")
		}
	}
	return c, err
}

// format returns the object format that the source's server announces. No command of Git prints that, and Git 2.39 makes every clone
// of an empty repository SHA-1. So it is read from Git's trace of the packets.
func (o origin) format(ctx context.Context) (format git.Format, _ error) {
	err := withScratch(git.SHA1, noBranch, func(scratch local) error {
		trace := filepath.Join(scratch.Dir, "packets")
		o.env = append(slices.Clip(o.env), "GIT_TRACE_PACKET="+trace)
		if _, err := o.git(ctx, nil, noRepository, "ls-remote", "--", o.url); err != nil {
			return err
		}
		packets, err := os.ReadFile(trace)
		if bytes.Contains(packets, []byte("object-format=sha256")) {
			format = git.SHA256
		} else if errors.Is(err, os.ErrNotExist) { // Dumb HTTP has no packets.
			return nil
		}
		return err
	})
	return format, err
}

// withClone calls use with a temporary mirror.
func (o origin) withClone(ctx context.Context, use func(local) error) error {
	return withScratch(git.SHA1, branches+"main", func(scratch local) error {
		dir := filepath.Join(scratch.Dir, "clone")
		if _, err := o.git(ctx, nil, "clone", "--quiet", "--mirror", "--template=", "--", o.url, dir); err != nil {
			return err
		}
		return use(openLocal(dir))
	})
}
