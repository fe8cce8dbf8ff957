package handlers

import (
	"bufio"
	"cmp"
	"encoding/json"
	"maps"
	"net/http"
	"strings"

	"quorate/internal/api/types"
	"quorate/internal/auth"
	"quorate/internal/gateway"
	"quorate/internal/gateway/githttp"
	"quorate/internal/gateway/region"
	"quorate/internal/gateway/region/link"
	"quorate/internal/gateway/request"
)

// This file is what a follower does with a call.

// handlingOf returns what a follower does with a request for an endpoint. One that is not named here goes to the primary.
func handlingOf(r route) region.Handling {
	area, _, _ := strings.Cut(r.path, "/")
	switch r.method + " " + strings.TrimPrefix(r.path, repoPath) {
	case "GET /-/archive", "GET /-/blame", "GET /-/commits", "GET /-/compare", "GET /-/raw", "GET /-/refs", "GET /-/tree", "POST /-/objects",
		"POST /-/excerpt", "GET /-/settings":
		return region.Read
	case "GET /-/remains", "GET /-/relatives":
		return region.Search
	case "GET ", "POST /-/verify":
		return region.Inspect
	case "GET status", "GET ok-to-stop", "GET openapi.yaml", "GET repos", "POST verify", "POST tokens", "GET tokens/self",
		"GET tenants", "POST regions/promote", "GET regions/unsent", "POST regions/followers":
		return region.Own
	}
	if area == "nodes" || area == "control" {
		return region.Own
	}
	return region.Pass
}

// inRegion passes a call on to the primary and reports so, or else readies this region to answer it.
func (s *Server) inRegion(c *call, chosen route) (answered bool, err error) {
	if !s.Region.HasOthers() {
		return false, nil
	}
	how := handlingOf(chosen)
	listsPrimary := chosen.path == "repos" && c.Header.Get(types.PrimaryHeader) == "true"
	if listsPrimary || c.token.InspectsPush { // The primary holds that push.
		how = region.Pass
	} else if strings.HasPrefix(chosen.path, "regions/") && s.Region.IsCutOff() {
		how = region.Own
	}
	if !s.Region.Leads() && how != region.Own {
		reads := c.Method == http.MethodGet || handlingOf(chosen) == region.Read || chosen.path == "events"
		repo := c.repo
		if how == region.Search {
			if repo, err = s.searchedRow(c); err != nil {
				return true, err
			}
		}
		answer, failure := s.Region.Intercept(region.Call{Request: c.Request, Content: c.body, Repo: repo, Reads: reads}, how)
		if answer != nil {
			defer answer.Body.Close()
			c.relay(answer, chosen)
		}
		if answer != nil || failure != nil {
			return true, failure
		}
		c.admitted.at = c.admitted.at.Add(-gateway.RightsHoldFor) // The primary may have told of a revocation.
		err = c.checkRights()
	}
	// These two go by the numbers of entries, which in a copy are not those that clients have seen.
	if err == nil && (chosen.path == repoPath+"/-/events" || chosen.path == repoPath+"/-/description") {
		err = s.Region.Copier().Adopt(c.Context(), c.repo)
	}
	return err != nil, err
}

// searchedRow returns the row whose copy an erasure means at a follower. No guess will do: a follower of a prefix would take a name
// outside it for a repository that it has never had, and report the primary's replicas as its own.
func (s *Server) searchedRow(c *call) (string, error) {
	switch route := c.route; {
	case !route.Found && !c.rerouted:
		return "", gateway.ErrRenamed
	case !route.Found:
		return "", link.ErrCutOff
	case route.Purged != "":
		return route.Purged, nil
	case !s.Region.Holds(route.Name): // What is left here is a tombstone, which has no name to check.
		route.AsStored = true
		c.take(route)
	}
	return c.repo, nil
}

// relay gives the client the primary's answer, and records the call as that says it ended.
func (c *call) relay(answer *http.Response, r route) {
	body, record := bufio.NewReader(answer.Body), request.From(c.Context())
	pushed := &request.Pushed{Verdict: "accepted"}
	if answer.StatusCode >= http.StatusBadRequest {
		var refusal types.ErrorBody
		start, _ := body.Peek(body.Size())  // Sending the body meets any error again.
		_ = json.Unmarshal(start, &refusal) // For a long one, or a proxy's, the status will do.
		reason := cmp.Or(refusal.Message, answer.Status)
		record.End(outcomeOf(answer.StatusCode, githttp.RefusalOf(answer, reason, r.scope == auth.Write)), reason)
		pushed.Verdict = ""
	}
	if r.scope == auth.Write {
		record.Pushed = pushed
	}
	maps.Copy(c.w.Header(), answer.Header)
	c.w.WriteHeader(answer.StatusCode)
	c.stream(body)
}

// copyEnds reports whether a read has met an unfinished copy, and is now worth repeating.
func (s *Server) copyEnds(c *call, failure error) bool {
	return s.Region.HasOthers() && gateway.AwaitCopy(s.Region.AwaitCopy).Ends(c.Context(), c.repo, failure)
}
