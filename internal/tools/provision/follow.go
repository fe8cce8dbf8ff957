package provision

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"

	"quorate/internal/api/types"
	"quorate/internal/tools/client"
)

// followFile, in keys/ and beside each gateway's configuration, has a follower's types.Enrolment.
const followFile = "follow.json"

// Follow asks for a new cluster to be a follower. Its zero value does not.
type Follow struct {
	// Primary is the folder of the cluster to follow.
	Primary  string
	Prefixes []string
	// PrimaryURLs and OwnURLs, unless empty, are where each region reaches the other, in place of its gateways' own addresses.
	PrimaryURLs, OwnURLs []string
}

var notInName = regexp.MustCompile(`^[^A-Za-z0-9]+|[^\w.-]`)

// nameOf returns a name for the region in a folder.
func nameOf(dir string) string {
	return fmt.Sprintf("%.40s-%s", cmp.Or(notInName.ReplaceAllString(filepath.Base(dir), ""), "region"), strings.ToLower(rand.Text()[:4]))
}

// enrol has the primary take a fresh cluster as its follower. The follower gets the primary's token, and its keys for tokens and SSH.
func (f *Folder) enrol() error {
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	primary := &Folder{Dir: f.Follow.Primary}
	theirs, err := ReadCluster(primary.Dir)
	if err != nil {
		return fmt.Errorf("--follow needs the folder of a cluster: %w", err)
	}
	either := func(given, usual []string) []string {
		if len(given) > 0 {
			return given
		}
		return usual
	}
	request := types.EnrolRequest{
		Follower:  types.Member{Name: nameOf(f.Dir), URLs: either(f.Follow.OwnURLs, f.Plan.URLs()), Prefixes: f.Follow.Prefixes},
		Primary:   types.Member{Name: nameOf(primary.Dir), URLs: either(f.Follow.PrimaryURLs, theirs.URLs)},
		Readdress: len(f.Follow.PrimaryURLs) > 0,
	}
	read := func(path string) []byte {
		text, failed := os.ReadFile(path)
		err = cmp.Or(err, failed)
		return text
	}
	files := map[string][]byte{tokenKey: read(primary.keyFile(tokenKey)), hostKey: read(primary.keyFile(hostKey))}
	var roots *x509.CertPool
	if theirs.CA != "" {
		roots, request.Primary.CA = x509.NewCertPool(), string(read(primary.path(theirs.CA)))
		roots.AppendCertsFromPEM([]byte(request.Primary.CA))
	}
	if f.Plan.https() {
		request.Follower.CA = string(read(f.keyFile(trusted)))
	}
	if err != nil {
		return err
	}
	api := client.New(theirs.URLs, theirs.Token, roots)
	api.Process = func() (*tls.Certificate, error) { return OperatorKey(primary.Dir) }
	enrolment, err := api.EnrolFollower(ctx, request)
	if err != nil {
		return fmt.Errorf("the cluster in %s did not take a follower: %w", primary.Dir, err)
	}
	err = errors.Join(writeJSON(f.keyFile(followFile), &enrolment), writeJSON(f.path(clusterFile), &Cluster{Token: theirs.Token}))
	for name, text := range files {
		err = errors.Join(err, writeFile(f.keyFile(name), text))
	}
	return err
}

func (f *Folder) isEnrolled() bool {
	_, err := os.Stat(f.keyFile(followFile))
	return !errors.Is(err, fs.ErrNotExist)
}

// checkFollow lets an existing cluster be told to follow only a region that it knows. It finds the present primary by itself.
func (f *Folder) checkFollow() error {
	if want := f.Follow; want.Primary == "" && len(want.Prefixes)+len(want.PrimaryURLs)+len(want.OwnURLs) > 0 {
		return errors.New("--follow-prefix, --primary-url and --own-url need --follow")
	} else if want.Primary == "" || f.Fresh() {
		return nil
	}
	ours, err := os.ReadFile(f.keyFile(hostKey))
	theirs, theirErr := os.ReadFile((&Folder{Dir: f.Follow.Primary}).keyFile(hostKey))
	if err = cmp.Or(err, theirErr); err == nil && !bytes.Equal(ours, theirs) {
		err = fmt.Errorf("the cluster in %s has repositories of its own, so it cannot follow %s: give a new --dir", f.Dir, f.Follow.Primary)
	}
	if err != nil || len(f.Follow.Prefixes) == 0 {
		return err
	}
	var e types.Enrolment
	_ = readJSON(f.keyFile(followFile), &e) // A cluster that was made as a primary has no prefixes.
	if !slices.ContainsFunc(e.Members, func(m types.Member) bool { return m.Name == e.Self && slices.Equal(m.Prefixes, f.Follow.Prefixes) }) {
		return errors.New("this cluster was made with another --follow-prefix, which cannot change")
	}
	return nil
}
