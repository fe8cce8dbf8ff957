package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/alecthomas/kong"

	"quorate/internal/api/types"
	"quorate/internal/base/pemfile"
	"quorate/internal/base/wake"
	"quorate/internal/tools/client"
)

// followFlags converts to provision.Follow.
type followFlags struct {
	Primary     string   `name:"follow" type:"path" placeholder:"DIR" help:"Make the new cluster a follower of the running one in that folder."`
	Prefixes    []string `name:"follow-prefix" placeholder:"P" help:"Copy only the repositories whose names start so. Such a follower cannot be promoted."`
	PrimaryURLs []string `name:"primary-url" placeholder:"URL" help:"Where other regions reach the primary, if not at the URLs in its cluster.json."`
	OwnURLs     []string `name:"own-url" placeholder:"URL" help:"Where other regions reach the follower, if not at its gateways' own addresses."`
}

type promoteCommand struct {
	clusterFlags
	AcceptLoss bool   `help:"Go on even if the primary cannot be reached. The pushes that have not been copied are then missing."`
	Over       string `placeholder:"REGION" help:"Choose this cluster over a region whose promotion knew nothing of this one's. That region then follows it."`
}

func (*promoteCommand) Help() string {
	return "Without --accept-loss it loses nothing: the primary stops taking writes, and follows this cluster from then on.\n\n" +
		"A primary that is cut off goes on taking pushes until it hears of the promotion. Stop it, or keep clients from it. See docs/regions.md."
}

func (c *promoteCommand) Run(s *session) error {
	status, err := s.GetStatus(s.ctx)
	if client.Status(err) == http.StatusUnauthorized { // A rotation at the primary ends this folder's token. The promotion also takes the cluster's key.
		fmt.Fprintf(os.Stderr, "The status needs a token that works, such as the one in the primary's cluster.json: %v\n", err)
	} else if err != nil {
		return err
	}
	for _, region := range status.Regions {
		if region.Self && region.Progress != nil {
			fmt.Fprintf(os.Stderr, "This follower is %s.\n", region.Progress)
		}
	}
	done, err := s.PromoteRegion(s.ctx, types.PromoteRequest{AcceptLoss: c.AcceptLoss, Over: c.Over})
	if err != nil {
		return err
	}
	return output(s.json, done, func(w io.Writer) {
		switch {
		case done.Former == "":
			fmt.Fprintln(w, "This cluster is the primary already.")
		case c.Over != "":
			fmt.Fprintf(w, "This cluster is the primary, without the pushes that only %s has. %s\n", c.Over, whereThePushesAre(c.Over, status.Regions))
		case done.Forced:
			fmt.Fprintf(w, "This cluster is the primary, without the pushes that it had not copied. It was %s.\n"+
				"Keep clients from %s until it can reach this cluster. It then follows, and keeps those pushes: see `quorate regions unsent`.\n", done.Progress, done.Former)
		default:
			fmt.Fprintf(w, "This cluster is the primary, and %s follows it. Nothing was lost.\n", done.Former)
		}
	})
}

// whereThePushesAre tells the operator what becomes of the pushes of a region that has been overruled.
func whereThePushesAre(loser string, members []types.RegionStatus) string {
	if slices.ContainsFunc(members, func(r types.RegionStatus) bool { return r.Name == loser }) {
		return "Once that region hears of this, it follows,\nand keeps those pushes: run `quorate regions unsent` there."
	}
	return "It does not list that region as a member.\n" +
		"A region that was removed never follows, and makes no unsent forks: get its pushes with `quorate export` before you delete its data."
}

type regionsCommand struct {
	clusterFlags
	List    regionsListCommand    `cmd:"" help:"Show the primary and its followers."`
	Address regionsAddressCommand `cmd:"" help:"Change where the other regions reach one. Run it at the primary, and then at any follower that cannot reach that."`
	Remove  regionsRemoveCommand  `cmd:"" help:"End a follower's access to the primary, for good."`
	Unsent  regionsUnsentCommand  `cmd:"" help:"Show the pushes that this cluster took as the primary, and that never reached its successor."`
}

type regionsListCommand struct{}

func (*regionsListCommand) Run(s *session) error {
	status, err := s.GetStatus(s.ctx)
	if err != nil {
		return err
	}
	return output(s.json, map[string]any{"regions": append([]types.RegionStatus{}, status.Regions...)}, func(w io.Writer) {
		for _, region := range status.Regions {
			fmt.Fprintf(w, "%s\t%s\t%s\n", region.Name, strings.Join(region.URLs, ","), region.Role())
		}
	})
}

type regionsAddressCommand struct {
	Name string               `arg:""`
	URLs []string             `arg:"" name:"url"`
	CA   kong.FileContentFlag `name:"ca" placeholder:"FILE" help:"The certificates of the private authorities that vouch for those URLs."`
}

func (c *regionsAddressCommand) Run(s *session) error {
	return s.done(s.ReaddressRegion(s.ctx, types.Member{Name: c.Name, URLs: c.URLs, CA: pemfile.Tidy(string(c.CA))}), "Changed.")
}

type regionsRemoveCommand struct {
	Name string `arg:""`
}

func (c *regionsRemoveCommand) Run(s *session) error {
	err := s.RemoveRegion(s.ctx, c.Name)
	return s.done(err, "Removed. It still has its copies and the keys that sign tokens: if you do not trust it, rotate those.")
}

type regionsUnsentCommand struct{}

// catchUpWait lets a small region that has only just started end its comparison.
const catchUpWait = 10 * time.Second

var errNotInStep = errors.New("the list may be incomplete, as this region is not in step with a primary, and so cannot tell which of its " +
	"pushes that lacks. Keep its data, and run this again once `quorate status` is healthy")

func (*regionsUnsentCommand) Run(s *session) error {
	status, err := s.GetStatus(s.ctx) // A list is whole only if the comparison had ended before it began.
	for end := time.Now().Add(catchUpWait); err == nil && errors.Is(whyUnsentMayLack(status.Regions), errNotInStep) && time.Now().Before(end); {
		if err = wake.After(s.ctx, catchUpWait/40); err == nil {
			status, err = s.GetStatus(s.ctx)
		}
	}
	if err != nil {
		return err
	}
	list, err := s.ListUnsent(s.ctx)
	if err != nil {
		return err
	}
	err = output(s.json, list, func(w io.Writer) {
		for _, unsent := range list.Unsent {
			fmt.Fprintf(w, "%s, kept in %s\n", unsent.Repository, unsent.KeptIn)
			for _, e := range unsent.Events {
				printEvent(w, fmt.Sprintf("  %s\t%s\t%q%s", e.Time.Format(eventTime), e.Op, e.Pusher, forUser(e)), e)
			}
		}
	})
	return cmp.Or(err, whyUnsentMayLack(status.Regions))
}

// whyUnsentMayLack fails for a region that may have pushes of its own which are in no fork. An empty list would invite deleting its data.
func whyUnsentMayLack(regions []types.RegionStatus) error {
	for _, r := range regions {
		switch {
		case !r.Self:
		case r.Removed:
			return errors.New("this region has been removed, so it cannot tell which of its pushes the primary lacks. " +
				"If it has been the primary, get them with `quorate export` before you delete its data")
		case r.Progress != nil && r.Progress.IsBehind(), r.Progress == nil && r.Refuses == types.RefusesAll:
			return errNotInStep
		}
	}
	return nil
}

func printRegions(w io.Writer, s *types.Status) {
	for _, region := range s.Regions {
		fmt.Fprintf(w, "Region\t%s: %s\n", region.Name, region.Role())
	}
	if s.KeepsUnsent {
		fmt.Fprintln(w, "  unsent\tthis cluster keeps pushes that never reached the primary: see `quorate regions unsent`")
	}
}
