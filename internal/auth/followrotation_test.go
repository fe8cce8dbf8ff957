package auth

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestACopyOfTheAuthoritiesOnlyMovesForward(t *testing.T) {
	t.Parallel()
	first, err := NewAuthority()
	require.NoError(t, err)
	second, err := NewAuthority()
	require.NoError(t, err)
	issuer, err := OpenAuthority(first)
	require.NoError(t, err)
	balancer, err := issuer.IssueHTTPS("git.example.com")
	require.NoError(t, err)
	old, next, other := string(first.Cert), string(second.Cert), string(balancer.Cert)
	for name, c := range map[string]struct{ copied, trusted, want string }{
		"add":                     {old, old + next, old + next},
		"a machine before add":    {old + next, old, old + next},
		"drop":                    {old + next, next, next},
		"a machine before drop":   {next, old + next, next},
		"the operator's own stay": {other + old + next, next, other + next},
		"none in common":          {old, next, old},
		"plain HTTP":              {"", old, ""},
		"a file cut short":        {old, old + next[:100], old},
		"a key in the file":       {old, old + string(first.Key), old},
	} {
		require.Equal(t, c.want, FollowRotation(c.copied, []byte(c.trusted)), name)
	}
}
