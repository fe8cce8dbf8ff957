package types

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"quorate/internal/protocol"
)

// The bounds of a tenant's weight and of its rate. Beyond them a share would round to nothing.
const (
	minWeight, maxWeight = 0.01, 1000
	minRate, maxRate     = 0.01, 1_000_000
)

// CheckTenantPrefix says why no repository's name could start with a prefix, or returns nil.
func CheckTenantPrefix(prefix string) error {
	switch {
	case prefix == "":
		return errors.New("a tenant needs a prefix, such as acme/")
	case strings.Contains(prefix, "*"):
		return fmt.Errorf("a tenant's prefix is the start of names, such as acme/, and takes no *: %.200q has one", prefix)
	case protocol.ValidRepoName(prefix+"x") != nil:
		return fmt.Errorf("a tenant's prefix is the start of repositories' names, such as acme/, and none can start with %.200q", prefix)
	}
	return nil
}

// Check says what is wrong with a request, or returns nil.
func (r TenantRequest) Check() error {
	switch {
	case r.Weight != nil && !(*r.Weight >= minWeight && *r.Weight <= maxWeight):
		return fmt.Errorf("a weight must be from %v to %v", minWeight, maxWeight)
	case r.MaxRate != nil && *r.MaxRate != 0 && !(*r.MaxRate >= minRate && *r.MaxRate <= maxRate):
		return fmt.Errorf("a rate must be from %v to %v requests a second, or 0 for no limit", minRate, maxRate)
	}
	_, err := ParseExpiry(*cmp.Or(r.ExpireAfter, new("")))
	return cmp.Or(CheckTenantPrefix(r.Prefix), err)
}

// Applied returns a tenant's limits after the request.
func (r TenantRequest) Applied(l TenantLimits) TenantLimits {
	l.MaxRepos, l.MaxBytes = *cmp.Or(r.MaxRepos, &l.MaxRepos), *cmp.Or(r.MaxBytes, &l.MaxBytes)
	l.MaxRate, l.Weight = *cmp.Or(r.MaxRate, &l.MaxRate), *cmp.Or(r.Weight, &l.Weight)
	seconds, _ := ParseExpiry(*cmp.Or(r.ExpireAfter, &l.ExpireAfter)) // Check has passed it.
	l.ExpireAfter = *cmp.Or(expiryText(seconds), new(""))
	return l
}

// Request returns the request that sets all these limits.
func (l TenantLimits) Request() TenantRequest {
	return TenantRequest{Prefix: l.Prefix, MaxRepos: &l.MaxRepos, MaxBytes: &l.MaxBytes, MaxRate: &l.MaxRate, Weight: &l.Weight, ExpireAfter: &l.ExpireAfter}
}

// MergeTenants returns some tenants, and those of the others that have other prefixes, in order of prefix.
func MergeTenants(some, others []SavedTenant) []SavedTenant {
	all := slices.Concat(some, others)
	slices.SortStableFunc(all, func(a, b SavedTenant) int { return strings.Compare(a.Prefix, b.Prefix) })
	return slices.CompactFunc(all, func(a, b SavedTenant) bool { return a.Prefix == b.Prefix })
}
