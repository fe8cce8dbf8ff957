package main

import (
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"

	"quorate/internal/auth"
	"quorate/internal/tools/provision"
)

type folderFlag struct {
	Dir string `type:"path" default:"${dir}" placeholder:"DIR" help:"The cluster's folder (${default})."`
}

// fixedFlags converts to provision.Fixed.
type fixedFlags struct {
	Port       int    `placeholder:"7400" help:"The first gateway's port, from which the others are counted."`
	Groups     uint32 `placeholder:"16384" help:"How many groups the repositories are spread over. They can be doubled later."`
	Replicas   int    `placeholder:"3" help:"Copies of each repository, from 1 to 7. Three survive the loss of one, and five of two. 'control set' changes it later."`
	LFSStore   string `name:"lfs-store" placeholder:"s3://BUCKET/PATH" help:"Where the files of Git LFS are kept. The default of up is a folder, and a follower takes its primary's."`
	TrustDisks *bool  `help:"Say that no node's disk is ever put back to an older copy. 'control set' changes it later."`
}

type initCommand struct {
	folderFlag
	Nodes           []string `arg:"" optional:"" name:"host[@zone]" type:"hosts" help:"The machines that store repositories."`
	NodesPerMachine int      `default:"1" help:"How many nodes each of those machines is to have."`
	PlannedNodes    int      `placeholder:"N" help:"How many nodes the cluster may grow to, from which the number of groups is chosen. The default is twice the first nodes."`
	Controls        []string `type:"hosts" placeholder:"HOST,..." help:"The machines that run control. The default is three of the others, in different zones."`
	Gateways        []string `type:"hosts" placeholder:"HOST,..." help:"The machines that run a gateway. The default is the same."`
	Root            string   `placeholder:"/var/lib/quorate" help:"Where the machines keep data."`
	BehindProxy     bool     `help:"Gateways speak plain HTTP, to a proxy that ends TLS."`
	fixedFlags
	followFlags
	JSON bool `help:"Print JSON."`
}

func (c *initCommand) Help() string {
	return "For example: quorate init --dir mycluster db1@east db2@west db3@north\n\n" +
		"Run it again with more machines to add them. Your edits to the files are kept."
}

func (c *initCommand) Run() error {
	folder, err := provision.Create(c.Dir)
	if err != nil {
		return err
	}
	defer folder.Close()
	grown := !folder.Fresh()
	folder.Follow = provision.Follow(c.followFlags)
	added, err := folder.Init(provision.Request{
		Fixed: provision.Fixed(c.fixedFlags), Nodes: c.Nodes, Controls: c.Controls, Gateways: c.Gateways,
		NodesPerMachine: c.NodesPerMachine, PlannedNodes: c.PlannedNodes, Root: c.Root, BehindProxy: c.BehindProxy,
	})
	if err != nil {
		return err
	}
	defer func() {
		for _, warning := range folder.Plan.Warnings() {
			fmt.Fprintln(os.Stderr, "\nWarning:", warning)
		}
	}()
	return output(c.JSON, map[string][]provision.Process{"added": added}, func(w io.Writer) {
		if len(added) == 0 {
			fmt.Fprintln(w, "Nothing to add.")
			return
		}
		fmt.Fprintln(w, "HOST\tPORTS\tRUN THERE")
		for _, p := range added {
			fmt.Fprintf(w, "%s\t%s\tquorate %s --config /etc/quorate/%s/config.toml\n", p.Host, labelPorts(p), p.Role, p.Name)
		}
		fmt.Fprintln(w, "\nOpen http and ssh to clients, cluster to every machine of the cluster, and peers to the other controls.")
		fmt.Fprintf(w, "First copy what is in %s to /etc/quorate on each HOST.\n", filepath.Join(c.Dir, "config", "HOST"))
		if grown && slices.ContainsFunc(added, func(p provision.Process) bool { return p.Role == auth.Control }) {
			fmt.Fprintln(w, "Every earlier file now lists the new controls. Copy those files out too.")
			fmt.Fprintln(w, "Once the new controls run, restart one machine at a time.")
		}
		fmt.Fprintln(w, "With the package's units, start each as quorate-ROLE@NAME: see docs/operations.md.")
		if !grown {
			fmt.Fprintf(w, trustChoice, map[bool]string{true: "on", false: "off"}[folder.Plan.TrustDisks], !folder.Plan.TrustDisks)
		}
		fmt.Fprintf(w, "Keep %s private: it has the authority's key and an admin token.\n", c.Dir)
		if !grown {
			fmt.Fprintf(w, "Once the processes run, and this one time: quorate control found --dir %s\n", shellWord(c.Dir))
		}
		fmt.Fprintf(w, "Then: quorate status --dir %s --wait 1m\n", shellWord(c.Dir))
	})
}

const trustChoice = `
With --trust-disks, a majority that lost power together serves again by itself, even if another machine stays dead.
But a disk that is put back from a snapshot at such a moment could lose the last pushes.
It is %s. To change that once the cluster runs: quorate control set --trust-disks=%t

`

// labelPorts says what each of a process's ports is for.
func labelPorts(p provision.Process) string {
	switch p.Role {
	case auth.Gateway:
		return fmt.Sprintf("http=%d ssh=%d metrics=%d", p.Port, p.SecondPort, p.MetricsPort)
	case auth.Control:
		return fmt.Sprintf("cluster=%d peers=%d metrics=%d", p.Port, p.SecondPort, p.MetricsPort)
	}
	return fmt.Sprintf("cluster=%d metrics=%d", p.Port, p.MetricsPort)
}

type renewCommand struct {
	folderFlag
	Authority string `enum:"keep,add,switch,drop" default:"keep" placeholder:"add|switch|drop" help:"To replace the authority: add a new one, switch to it, and drop the old. Copy the files out after each step."`
}

func (c *renewCommand) Run() error {
	folder, err := provision.Open(c.Dir)
	if err != nil {
		return err
	}
	defer folder.Close()
	switch c.Authority {
	case "add":
		err = folder.AddAuthority()
	case "switch":
		err = folder.SwitchAuthority()
	case "drop":
		err = folder.DropAuthorities()
	}
	if err != nil {
		return err
	}
	if err := folder.Renew(); err != nil {
		return err
	}
	fmt.Printf("Renewed the certificates of %d processes.\n", len(folder.Plan.Processes))
	if !folder.Plan.Local {
		fmt.Printf("Copy the .crt and .key files in %s to each HOST.\n", filepath.Join(c.Dir, "config", "HOST"))
	}
	if c.Authority == "add" || c.Authority == "drop" {
		fmt.Println("Restart the controls, one at a time: they read the authorities only as they start.")
	}
	return nil
}
