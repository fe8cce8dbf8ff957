package main

import (
	"fmt"
	"io"
	"time"

	"quorate/internal/base/report"
)

type okToStopCommand struct {
	clusterFlags
	Names []string      `arg:"" name:"name" type:"phrases" help:"Machines, zones or processes that are to be stopped together."`
	Wait  time.Duration `placeholder:"D" help:"Ask again until they can be stopped, for at most this long, such as 10m."`
}

func (c *okToStopCommand) Run(s *session) error {
	check, err := s.OKToStop(s.ctx, c.Wait, c.Names)
	if err != nil {
		return err
	}
	err = output(s.json, check, func(w io.Writer) {
		if check.OK {
			fmt.Fprintf(w, "The cluster can do without %s now.\n", report.Few(check.Processes))
		}
		for _, obstacle := range check.Obstacles {
			fmt.Fprintln(w, "*", obstacle)
		}
	})
	if err != nil || check.OK {
		return err
	}
	return fmt.Errorf("do not stop %s now", report.Few(check.Processes))
}
