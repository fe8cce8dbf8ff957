package request

import "quorate/internal/base/tenant"

// Step is a request's place in its client's command. A command counts once against its tenant's rate, however many steps it has.
type Step int

// The steps before PostPush begin a command.
const (
	// WholeCommand is a call of the API, or the taking of a lock.
	WholeCommand Step = iota
	OpenPush
	OpenFetch
	// FindLocks may be followed by an unlock.
	FindLocks
	PostPush
	// Round is any later request of a fetch, and Git's probe before a large push. One round may then ListRefs, and one SendPack.
	Round
	ListRefs
	SendPack
	// LFSCall is any call of Git LFS that has no step of its own.
	LFSCall
	LFSBatch
	LFSTransfer
	// Steps is their number.
	Steps
)

// FullBatch is how many files Git LFS names in a batch, unless it has no more.
const FullBatch = 100

// Opens reports whether a command begins with the step.
func (s Step) Opens() bool { return s < PostPush }

// Asking is a step that its tenant's rate is asked about.
type Asking struct {
	Repo, Subject string
	Step          Step
	// Files is about how many an LFSBatch names.
	Files int
}

// Payer says whose work a request is.
type Payer int

const (
	// Tenant is the usual one.
	Tenant Payer = iota
	// TenantAtAnyRate is on the bill, but is never refused for the rate.
	TenantAtAnyRate
	// Operator is neither on the bill nor held to the rate.
	Operator
)

// Admit is called once the client is known to have a right to Repo, and before any work. It refuses a request that is over its tenant's rate.
func (r *Request) Admit(step Step, files int, payer Payer) error {
	if r.Unlimited {
		payer = Operator
	}
	r.admitted, r.unbilled = true, payer == Operator
	r.rated = payer == Tenant && !r.passedOn && r.Repo != "" && r.log.Admit != nil
	return r.ask(step, files)
}

// AdmitAlso is for a step that a request turns out to take, once it has been admitted and read.
func (r *Request) AdmitAlso(step Step) error { return r.ask(step, 0) }

func (r *Request) ask(step Step, files int) error {
	if !r.rated {
		return nil
	}
	return r.log.Admit(r, Asking{r.Repo, r.Subject, step, files})
}

// Unbilled reports whether the request is the operator's work.
func (r *Request) Unbilled() bool { return r.unbilled }

// bill charges only a client that has a right to Repo. Otherwise anybody could run up another tenant's bill.
func (r *Request) bill() {
	if r.admitted && !r.unbilled {
		tenant.Moved(r.Repo, r.bytesIn.Load(), r.bytesOut.Load())
	}
}

// AdmittedHeader has a follower's secret in a request that it has admitted, and passes on to its primary.
// Each region holds its own clients to the whole rate, so the primary does not count that request again.
const AdmittedHeader = "Quorate-Admitted-By"

// WasAdmitted reports whether Admit has been called.
func (r *Request) WasAdmitted() bool { return r.admitted }

// AdmittedBy takes in the values of AdmittedHeader.
func (r *Request) AdmittedBy(secrets []string) {
	r.passedOn = len(secrets) == 1 && r.log.IsRegion != nil && r.log.IsRegion(secrets[0])
}
