// Package tenant says whose a repository is. Whatever shares out time or turns asks here, so that all agree.
package tenant

import "strings"

// Tenant is a customer, whose repositories together get one share of a busy machine, however many they are.
type Tenant struct {
	// Name is a prefix of the names of its repositories, such as "acme/".
	Name string
	// Weight is the size of its share beside other tenants'. It is above zero, and 1 unless an operator has set it.
	Weight float64
}

// Of returns a repository's tenant. That is the longest of its prefixes that an operator has set, or else
// the first part of its name: "acme/" for acme/app and acme/app~fix, and "app" for app and app~fix.
// Only its present name counts, so a fork belongs to whoever it is named for, and not to its parent's owner. It does not allocate.
func Of(repo string) Tenant {
	repo = presentName(repo)
	for t := range named.Load().Matching(repo) {
		return t.Tenant
	}
	end := strings.IndexAny(repo, "/~")
	switch {
	case end < 0:
		end = len(repo)
	case repo[end] == '/':
		end++
	}
	return Tenant{Name: repo[:end], Weight: 1}
}
