package auth

// Git LFS speaks HTTP even if Git uses SSH. It first runs git-lfs-authenticate over SSH, and sends the header that it is given.
// That header says only that its holder has logged in with a key. Each request asks again what the key may do, so removing
// the key ends it at once.

import (
	"errors"
	"fmt"
	"net/http"
	"strings"
	"time"

	"github.com/golang-jwt/jwt/v5"
	"golang.org/x/crypto/ssh"
)

const (
	lfsScheme = "Quorate-LFS "
	// LFSLoginLife is how long that header works. Git LFS then asks for another.
	LFSLoginLife = time.Hour
)

// lfsClaims has no "exp", so it is never a valid token. Nor is a token one of these, as it has no key.
type lfsClaims struct {
	jwt.RegisteredClaims
	SSHKey []byte `json:"ssh_key"`
	// Name is the repository as the client wrote it.
	Name  string `json:"name"`
	Scope Scope  `json:"lfs_scope"`
	Until int64  `json:"until"`
}

// IssueForLFS returns an Authorization header for the holder of an SSH key, which is good for one repository's LFS files and up to a scope.
func (a *Access) IssueForLFS(sshKey []byte, name string, scope Scope) (string, error) {
	key, err := a.ownKey()
	if err != nil {
		return "", err
	}
	login := jwt.NewWithClaims(jwt.SigningMethodEdDSA, lfsClaims{SSHKey: sshKey, Name: name, Scope: scope, Until: a.now().Add(LFSLoginLife).Unix()})
	login.Header["kid"] = keyID(key)
	signed, err := login.SignedString(key)
	return lfsScheme + signed, err
}

// AdmitLFS is Admit for a request of Git LFS, which may have a header of IssueForLFS.
func (a *Access) AdmitLFS(r *http.Request, name string, action Scope) (_ *Token, repo string, _ error) {
	signed, isLogin := strings.CutPrefix(r.Header.Get("Authorization"), lfsScheme)
	if !isLogin {
		return a.Admit(r, name, action)
	}
	var c lfsClaims
	_, err := a.parseSigned(signed, &c)
	key, malformed := ssh.ParsePublicKey(c.SSHKey)
	switch until := time.Unix(c.Until, 0); {
	case errors.Is(err, errKey) && a.InDoubt():
		return nil, name, ErrMayBeNew
	case err != nil || malformed != nil || !a.now().Before(until):
		return nil, name, fmt.Errorf("%w: the answer of git-lfs-authenticate has expired, or is not valid", ErrUnauthenticated)
	case c.Name != name || !c.Scope.includes(action):
		return nil, name, fmt.Errorf("%w: git-lfs-authenticate was asked only to %s %s", ErrForbidden, c.Scope, c.Name)
	default:
		grant, repo, err := a.AdmitSSH(key, name, action)
		if err != nil {
			return nil, name, err
		}
		return &Token{Grant: *grant, Expires: until}, repo, nil
	}
}
