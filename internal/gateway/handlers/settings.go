package handlers

import (
	"cmp"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"quorate/internal/api/types"
	"quorate/internal/base/admission"
	"quorate/internal/base/list"
	"quorate/internal/base/visible"
	"quorate/internal/config"
	"quorate/internal/gateway"
	"quorate/internal/git"
	"quorate/internal/protocol"
	"quorate/internal/protocol/pb"
)

const (
	// Settings travel with every state, so they are kept small.
	maxSettingsBytes = 64 << 10
	// Each attempt that fails means that another change succeeded.
	maxSettingsAttempts = 32
)

var errUnfinished = problem(http.StatusConflict, "its restore has not finished: run that again, or abandon it by setting default_branch")

func (s *Server) getSettings(c *call) error {
	state, _, err := s.stateOf(c)
	if err != nil {
		return err
	}
	if !protocol.Exists(state) {
		return errNoRepo
	}
	if protocol.IsPartlyCopied(state) {
		if !s.copyEnds(c, gateway.ErrCopying) {
			return gateway.ErrCopying
		}
		return s.getSettings(c)
	}
	c.tag(state)
	return reply(c, http.StatusOK, types.SettingsOf(state.Meta))
}

func (s *Server) changeSettings(c *call) error {
	patch, err := decode[types.Settings](c)
	if err != nil {
		return err
	}
	return s.configure(c, func(change *pb.Meta) error { return c.applyPatch(change, patch) })
}

func (s *Server) protect(c *call) error {
	rule, err := decode[types.Protection](c)
	if err != nil {
		return err
	}
	return s.configure(c, func(change *pb.Meta) error { return c.addProtection(change.Settings, rule) })
}

// tighten adds to the rule with a pattern. What the request leaves out stays as it is.
func (s *Server) tighten(c *call) error {
	more, err := decode[types.Protection](c)
	if err != nil {
		return err
	}
	return s.configure(c, func(change *pb.Meta) error {
		rule := more
		for _, old := range change.Settings.Protections {
			if old.Pattern != types.UnescapeRef(rule.Pattern) {
				continue
			}
			rule.NoForce, rule.NoDelete = rule.NoForce || old.NoForce, rule.NoDelete || old.NoDelete
			if rule.Pushers == nil {
				rule.Pushers = old.Pushers
			}
		}
		return c.addProtection(change.Settings, rule)
	})
}

func (s *Server) unprotect(c *call) error {
	return s.configure(c, func(change *pb.Meta) error {
		if !removeProtection(change.Settings, types.UnescapeRef(c.query("pattern"))) {
			return problem(http.StatusNotFound, "no protection rule has that pattern")
		}
		return nil
	})
}

// configure has edit change a copy of the present settings, and swaps it in. If they changed meanwhile, it starts again.
func (s *Server) configure(c *call, edit func(change *pb.Meta) error) error {
	generation, err := c.generation()
	if err != nil {
		return err
	}
	for range maxSettingsAttempts {
		state, _, err := s.stateOf(c)
		if err != nil {
			return err
		}
		if !protocol.Exists(state) {
			return errNoRepo
		}
		if read := c.Header.Get(types.IfSettingsHeader); read != "" && read != describedSettings(state.Meta).Fingerprint() {
			return problem(http.StatusPreconditionFailed, "the settings have changed since they were read")
		}
		old := cmp.Or(state.Meta.Settings, &pb.Settings{})
		change := &pb.Meta{Settings: protocol.OwnSettings(state.Meta), Owed: true}
		if err := edit(change); err != nil {
			return err
		}
		if protocol.IsUnfinished(state.Meta) {
			if change.Head == "" || c.transfer() || !c.admin() {
				return errUnfinished
			}
			change.Settings.Blocked = true // An admin who abandons a restore must open the repository on purpose.
		}
		if err := s.readySettings(c, old, change.Settings); err != nil {
			return err
		}
		rewinds, err := s.newlyWatched(c, state, change)
		if err != nil {
			return err
		}
		generation = cmp.Or(generation, state.Meta.Generation)
		push := &pb.Push{Op: pb.Op_OP_CONFIGURE, Generation: generation, Meta: change, OldSettings: old, Rewinds: rewinds, ComputedFrom: c.requestHash()}
		answer, err := s.submit(c, push, nil)
		if err != nil {
			return err
		}
		if answer.Outcome.Verdict == pb.Verdict_STALE {
			continue
		}
		if err := rejection(push, answer.Outcome); err != nil {
			return err
		}
		return reply(c, http.StatusOK, types.SettingsOf(cmp.Or(answer.Outcome.Meta, state.Meta)))
	}
	return fmt.Errorf("%w: the settings keep changing", admission.ErrBusy)
}

// startSettings gives a new repository the settings of a request, over those that it has from its parent and its tenant.
func (s *Server) startSettings(c *call, request types.CreateRequest, meta *pb.Meta) error {
	for t := range s.Tenants.Present().Matching(c.route.Name) {
		if seconds, _ := types.ParseExpiry(t.ExpireAfter); seconds > 0 { // It was checked when it was set.
			meta.Settings.ExpireAfterSeconds = min(seconds, cmp.Or(meta.Settings.ExpireAfterSeconds, seconds))
		}
	}
	inherited := meta.Settings.CloneVT()
	if err := c.applyPatch(meta, request.Settings()); err != nil {
		return err
	}
	return s.readySettings(c, inherited, meta.Settings)
}

// readySettings refuses settings that the caller may not put in place of the old ones, and makes what they need.
func (s *Server) readySettings(c *call, old, settings *pb.Settings) (err error) {
	if settings.SizeVT() > maxSettingsBytes {
		return invalid("the settings would be larger than %d bytes", maxSettingsBytes)
	}
	if err = c.checkTightens(old, settings); err == nil && protocol.Signs(settings) && !protocol.Signs(old) {
		_, err = s.Signing.Ensure(c.Context()) // So that no push needs control to make the key.
	}
	return err
}

func (c *call) applyPatch(change *pb.Meta, patch types.Settings) (err error) {
	s := change.Settings
	if patch.DefaultBranch != nil {
		change.Head, err = c.head(*patch.DefaultBranch)
		if err != nil {
			return err
		}
	}
	s.Landing = *cmp.Or(patch.Landing, &s.Landing)
	s.StaleReads = *cmp.Or(patch.StaleReads, &s.StaleReads)
	s.LandingStrict = *cmp.Or(patch.LandingStrict, &s.LandingStrict)
	s.LandingMergeCommits = *cmp.Or(patch.LandingMergeCommits, &s.LandingMergeCommits)
	s.SignCommits = *cmp.Or(patch.SignCommits, &s.SignCommits)
	s.ReadOnly = *cmp.Or(patch.ReadOnly, &s.ReadOnly)
	s.Blocked = *cmp.Or(patch.Blocked, &s.Blocked)
	s.LfsUrl = *cmp.Or(patch.LFSURL, &s.LfsUrl)
	if s.LfsUrl != "" && !config.ServiceURL(s.LfsUrl) {
		return invalid("lfs_url %s", config.ServiceURLRule)
	}
	s.QuotaBytes = *cmp.Or(patch.QuotaBytes, &s.QuotaBytes)
	if patch.ExpireAfter != nil {
		if s.ExpireAfterSeconds, err = types.ParseExpiry(*patch.ExpireAfter); err != nil {
			return invalid("%v", err)
		}
	}
	err = cmp.Or(c.replacePrefixes("hidden", &s.Hidden, patch.Hidden), c.replacePrefixes("hidden_from_fetch", &s.HiddenFromFetch, patch.HiddenFromFetch))
	if err != nil {
		return err
	}
	if patch.Protections != nil {
		s.Protections = nil
		for i, rule := range *patch.Protections {
			if err := c.addProtection(s, rule); err != nil {
				return err
			}
			if len(s.Protections) != i+1 {
				return invalid("two protection rules have the pattern %s", rule.Pattern)
			}
		}
	}
	return cmp.Or(replaceWebhook(&s.PreReceive, patch.PreReceive), replaceWebhook(&s.PostReceive, patch.PostReceive))
}

// replacePrefixes applies a requested list of prefixes, if there is one.
func (c *call) replacePrefixes(field string, prefixes, requested *[]string) error {
	if requested == nil {
		return nil
	}
	had := *prefixes
	*prefixes = nil
	for i, text := range *requested {
		prefix, err := c.refName(field, text)
		if err != nil {
			return err
		}
		if err := oneRef(field, text); err != nil && !c.transfer() && !slices.Contains(had, prefix) {
			return err
		}
		if !git.ValidRefName(prefix + "x") {
			return invalid("%s[%d] is not the start of a reference's name, such as refs/pull/", field, i)
		}
		*prefixes = append(*prefixes, prefix)
	}
	return nil
}

// oneRef refuses a list where one reference, prefix or pattern belongs. Git would allow it as a name, and it would match nothing.
func oneRef(field, text string) error {
	if list.IsRefs(text) {
		return invalid("%s has %.200q, which looks like a list: give each by itself", field, text)
	}
	return nil
}

// addProtection adds the rule, in place of any with its pattern.
func (c *call) addProtection(s *pb.Settings, p types.Protection) error {
	pattern, err := c.refName("pattern", p.Pattern)
	if err != nil {
		return err
	}
	if err := oneRef("pattern", p.Pattern); err != nil && !c.transfer() {
		return err
	}
	for _, pusher := range p.Pushers {
		if err := visible.Check(pusher); err != nil && !c.transfer() {
			return invalid("the pusher %q %v", pusher, err)
		}
	}
	switch {
	case !git.ValidRefName(strings.ReplaceAll(pattern, "*", "x")):
		return invalid("a protection's pattern must be a reference's full name, with * for any run of characters, such as refs/heads/release/*")
	case p.Pushers != nil && len(p.Pushers) == 0:
		return invalid("pushers is empty, which could mean nobody or everybody: list some subjects, or leave it out to allow all")
	case !p.NoForce && !p.NoDelete && len(p.Pushers) == 0:
		return invalid("the rule for %s restricts nothing: set no_force, no_delete or pushers", p.Pattern)
	case len(s.Protections) >= types.MaxPage:
		return invalid("a repository has at most %d protection rules", types.MaxPage)
	}
	removeProtection(s, pattern)
	s.Protections = append(s.Protections, &pb.Protection{Pattern: pattern, NoForce: p.NoForce, NoDelete: p.NoDelete, Pushers: p.Pushers})
	return nil
}

func removeProtection(s *pb.Settings, pattern string) (found bool) {
	before := len(s.Protections)
	s.Protections = slices.DeleteFunc(s.Protections, func(p *pb.Protection) bool { return p.Pattern == pattern })
	return len(s.Protections) < before
}

// replaceWebhook applies a requested webhook, if there is one. The secret stays as long as the URL does.
func replaceWebhook(hook **pb.Webhook, w *types.Webhook) error {
	if w == nil {
		return nil
	}
	if w.URL == "" {
		if w.Secret != "" {
			return invalid("a webhook's secret needs its url too")
		}
		*hook = nil
		return nil
	}
	if u, err := url.Parse(w.URL); err != nil || u.Scheme != "http" && u.Scheme != "https" || u.Hostname() == "" || u.User != nil {
		return invalid("a webhook's url must be http:// or https://, with no password in it")
	}
	secret := w.Secret
	if w.URL == (*hook).GetUrl() {
		secret = cmp.Or(secret, (*hook).Secret)
	}
	if secret == "" {
		return invalid("a webhook needs a secret, with which its calls are signed")
	}
	*hook = &pb.Webhook{Url: w.URL, Secret: secret}
	return nil
}
