package main

import (
	"errors"
	"fmt"
	"io"

	"quorate/internal/store"
)

type exportCommand struct {
	Data string `required:"" type:"existingdir" placeholder:"NODE_DATA" help:"The stopped node's data folder."`
	JSON bool   `help:"Print JSON."`
	Name string `arg:"" help:"The repository."`
	Out  string `arg:"" type:"path" help:"Where to write it: an absent or empty folder."`
}

func (c *exportCommand) Run() error {
	exported, err := store.Export(c.Data, c.Name, c.Out)
	if err != nil {
		return err
	}
	var doubts []error
	if exported.Recorded {
		doubts = append(doubts, fmt.Errorf("entry %d is recorded here but not published, and is left out. It may have been acknowledged: export another replica too",
			exported.Position+1))
	}
	if exported.Diverged {
		doubts = append(doubts, errors.New("this replica was outvoted or found damaged, so what was written may be wrong: export another replica"))
	}
	return errors.Join(append(doubts, output(c.JSON, exported, func(w io.Writer) {
		fmt.Fprintf(w, "Wrote %s at position %d to %s. References: %d\n", c.Name, exported.Position, c.Out, exported.Refs)
		fmt.Fprintln(w, "A replica cannot know of pushes that it missed. Export a majority of them, and take the highest position.")
	}))...)
}
