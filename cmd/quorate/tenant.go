package main

import (
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/dustin/go-humanize"

	"quorate/internal/api/types"
	"quorate/internal/config"
)

type tenantCommand struct {
	clusterFlags
	Set    tenantSet    `cmd:"" help:"Make a prefix of names a tenant, or change its limits. Those that are not given stay."`
	List   tenantList   `cmd:"" help:"Show the tenants, their limits and what they use."`
	Remove tenantRemove `cmd:"" help:"End a tenant's limits, and forget what it has used. Its repositories stay."`
}

type tenantPrefix struct {
	Prefix string `arg:"" help:"What the names of its repositories start with, such as acme/."`
}

type tenantSet struct {
	tenantPrefix
	MaxRepos    *uint64      `placeholder:"N" help:"How many repositories it may have, forks included. 0 for no limit."`
	MaxBytes    *config.Size `placeholder:"SIZE" help:"What its Git objects and LFS files may take, such as 20GiB. 0 for no limit."`
	MaxRate     *float64     `placeholder:"R" help:"How many Git commands and API calls it may make in a second. 0 for no limit."`
	Weight      *float64     `placeholder:"W" help:"Its share of a busy machine, beside the 1 that other tenants have."`
	ExpireAfter *string      `placeholder:"D" help:"Have EVERY repository that is created there from now on deleted after this long without a write, such as 2h. 0 for never."`
}

func (c *tenantSet) Run(s *session) error {
	request := types.TenantRequest{Prefix: c.Prefix, MaxRepos: c.MaxRepos, MaxRate: c.MaxRate, Weight: c.Weight, ExpireAfter: c.ExpireAfter}
	if c.MaxBytes != nil {
		request.MaxBytes = new(uint64(*c.MaxBytes))
	}
	if err := request.Check(); err != nil {
		return err
	}
	l, err := s.SetTenant(s.ctx, request)
	if err != nil {
		return err
	}
	return output(s.json, l, func(w io.Writer) {
		fmt.Fprintf(w, "prefix\t%s\nmax repos\t%s\nmax bytes\t%s\nmax rate\t%s\nweight\t%v\n", l.Prefix,
			limitText(l.MaxRepos, l.MaxRepos), limitText(l.MaxBytes, humanize.IBytes(l.MaxBytes)), limitText(l.MaxRate, l.MaxRate), l.Weight)
		fmt.Fprintf(w, "expire after\t%s\n", limitText(l.ExpireAfter, l.ExpireAfter))
	})
}

// limitText returns shown, unless the limit is none.
func limitText[L comparable, S any](limit L, shown S) string {
	if limit == *new(L) {
		return "-"
	}
	return fmt.Sprint(shown)
}

type tenantList struct {
	Prefix string `arg:"" optional:"" help:"List only the tenants whose prefixes start with this."`
}

func (c *tenantList) Run(s *session) error {
	list, err := s.ListTenants(s.ctx, types.ListTenantsParams{Prefix: c.Prefix})
	if err != nil {
		return err
	}
	err = output(s.json, list, func(w io.Writer) {
		fmt.Fprintln(w, "PREFIX\tREPOS\tMAX\tSTORED\tMAX\tDELETED\tPUSHES\tIN\tOUT\tCPU\tMAX RATE\tWEIGHT\tEXPIRY")
		for _, t := range list.Tenants {
			cpu := time.Duration(t.CPUSeconds * float64(time.Second)).Round(time.Millisecond)
			fmt.Fprintf(w, "%s\t%d\t%s\t%s\t%s\t%s\t%d\t%s\t%s\t%v\t%s\t%v\t%s\n", t.Prefix, t.Repos, limitText(t.MaxRepos, t.MaxRepos),
				humanize.IBytes(t.Bytes), limitText(t.MaxBytes, humanize.IBytes(t.MaxBytes)), humanize.IBytes(t.DeletedBytes),
				t.Pushes, humanize.IBytes(t.BytesIn), humanize.IBytes(t.BytesOut), cpu, limitText(t.MaxRate, t.MaxRate), t.Weight,
				limitText(t.ExpireAfter, t.ExpireAfter))
		}
	})
	if err == nil && list.Incomplete {
		return errors.New("some groups have no majority that answers, so repositories and bytes may be missing: see quorate status")
	}
	return err
}

type tenantRemove struct{ tenantPrefix }

func (c *tenantRemove) Run(s *session) error {
	return s.done(s.RemoveTenant(s.ctx, c.Prefix), "Removed the tenant "+c.Prefix)
}
