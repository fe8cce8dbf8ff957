package types

// Verification is what each replica of a repository found when it checked itself.
type Verification struct {
	Name string `json:"name"`
	// OK says that every replica is sound, and holds what the others held at its position.
	OK       bool      `json:"ok"`
	Replicas []Finding `json:"replicas"`
}

// Finding is one replica's part in a Verification.
type Finding struct {
	Replica
	Fault string `json:"fault,omitempty"`
}

// MaxVerified is the most repositories that one request may verify.
const MaxVerified = 256

// VerifyRequest names repositories to verify together, which is several times cheaper than one by one.
type VerifyRequest struct {
	Names []string `json:"names"`
}

// Failures has those of a VerifyRequest that are not known to be sound.
type Failures struct {
	Failed []Failure `json:"failed"`
}

// Failure is a repository that is not known to be sound. Error is set if it could not be checked.
type Failure struct {
	Verification
	Error string `json:"error,omitempty"`
}
