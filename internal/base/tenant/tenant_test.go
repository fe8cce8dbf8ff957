package tenant

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTheTenantIsTheFirstPartOfTheName(t *testing.T) {
	for repo, name := range map[string]string{
		"acme/app": "acme/", "acme/team/app": "acme/", "acme/app~fix": "acme/", "acmes/app": "acmes/",
		"app": "app", "app~fix": "app", "app~ann/fix": "app", "": "",
	} {
		require.Equal(t, Tenant{Name: name, Weight: 1}, Of(repo), repo)
	}
}
