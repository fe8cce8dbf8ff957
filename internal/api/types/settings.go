package types

// Settings is a repository's settings. An answer has every field; a request has those to change.
type Settings struct {
	DefaultBranch       *string       `json:"default_branch,omitempty"`
	Landing             *bool         `json:"landing,omitempty"`
	LandingStrict       *bool         `json:"landing_strict,omitempty"`
	LandingMergeCommits *bool         `json:"landing_merge_commits,omitempty"`
	ReadOnly            *bool         `json:"read_only,omitempty"`
	Blocked             *bool         `json:"blocked,omitempty"`
	Hidden              *[]string     `json:"hidden,omitempty"`
	Protections         *[]Protection `json:"protections,omitempty"`
	LFSURL              *string       `json:"lfs_url,omitempty"`
	PreReceive          *Webhook      `json:"pre_receive,omitempty"`
	PostReceive         *Webhook      `json:"post_receive,omitempty"`
}

// Protection restricts the references that match a pattern, in which * matches any run of characters.
type Protection struct {
	Pattern  string `json:"pattern"`
	NoForce  bool   `json:"no_force"`
	NoDelete bool   `json:"no_delete"`
	// Pushers, unless empty, are the only subjects who may change the references.
	Pushers []string `json:"pushers,omitempty"`
}

// Webhook is off if URL is empty. Only a backup is told its secret.
type Webhook struct {
	URL    string `json:"url"`
	Secret string `json:"secret,omitempty"`
}
