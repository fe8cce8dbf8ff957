package jobs

import (
	"cmp"
	"time"

	"quorate/internal/base/tenant"
)

// maxLag bounds how far an account is ahead of its share or behind it, so that the distant past does not count.
const maxLag = 200 * time.Millisecond

// account is the processor time of a class, of a tenant in a class, of one of its repositories, of a subject there, or of one kind of its work.
// It lasts while it has jobs.
type account struct {
	children map[string]*account
	jobs     int
	opened   time.Time
	// weight is the size of its share beside its siblings'.
	weight float64
	// reservedBytes is the memory of a tenant's started jobs.
	reservedBytes int64
	// used is the time since the last settlement.
	used time.Duration
	// lag is its share of what the account and its siblings have used, less its own use, over its weight.
	// It grows while the account waits, so newcomers, which start at zero, cannot stay ahead of it.
	lag time.Duration
}

// open counts a job in a child, which it returns.
func (a *account) open(name string, weight float64, now time.Time) *account {
	if a.children == nil {
		a.children = map[string]*account{}
	}
	child := a.children[name]
	if child == nil {
		child = &account{opened: now}
		a.children[name] = child
	}
	child.jobs++
	child.weight = weight
	return child
}

func (a *account) close(name string) {
	child := a.children[name]
	if child.jobs--; child.jobs == 0 {
		delete(a.children, name)
	}
}

// settle turns the time that has been used into lags.
func (a *account) settle() {
	if a.used == 0 {
		return
	}
	var weights float64
	for _, child := range a.children {
		weights += child.weight
	}
	for _, child := range a.children {
		owed := time.Duration(float64(a.used)/weights - float64(child.used)/child.weight)
		child.lag = min(max(child.lag+owed, -maxLag), maxLag)
		child.settle()
	}
	a.used = 0
}

// compare puts first the sibling that is owed the most.
func (a *account) compare(b *account) int {
	return cmp.Or(cmp.Compare(b.lag, a.lag), a.opened.Compare(b.opened))
}

// path leads from a class to a job's own account, through those of its tenant, its repository and its subject.
type path [4]struct {
	name string
	*account
}

func (p *path) tenant() *account { return p[0].account }

// openPath counts a job in each of its accounts.
func (a *account) openPath(spec Spec, now time.Time) (p path) {
	owner := tenant.Of(spec.Repo)
	weight := owner.Weight
	for i, name := range [len(p)]string{owner.Name, spec.Repo, spec.Subject, spec.Kind} {
		a = a.open(name, weight, now)
		p[i].name, p[i].account, weight = name, a, 1
	}
	return p
}

func (a *account) closePath(p *path) {
	for _, step := range p {
		a.close(step.name)
		a = step.account
	}
}

// compare orders two jobs by the first of their accounts that differ.
func (p *path) compare(other *path) int {
	for i := range p {
		if p[i].account != other[i].account {
			return cmp.Or(p[i].compare(other[i].account), cmp.Compare(p[i].name, other[i].name))
		}
	}
	return 0
}
