package loop

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAPeakIsHeavyShortWorkOnAFullMachine(t *testing.T) {
	var p peak
	for _, c := range []struct {
		name             string
		looks            int
		cores, idle      float64
		unknown          bool
		follows, reached bool
	}{
		{name: "one burst", looks: 1, cores: 10, idle: 0},
		{name: "the machine is full of other work", looks: 100, cores: 1.5, idle: 0},
		{name: "it has room", looks: 100, cores: 4, idle: 0.2},
		{name: "the system does not tell", looks: 100, cores: 4, unknown: true},
		{name: "it is full", looks: 1, cores: 4, idle: 0.1, reached: true},
		{name: "the peak's own saving does not end it", looks: 100, cores: 1.5, idle: 0.2, reached: true},
		{name: "room does", looks: 1, cores: 4, idle: 0.3},
		{name: "it is full again", looks: 100, cores: 4, idle: 0, reached: true},
		{name: "others take the processors", looks: 100, cores: 1, idle: 0},
		{name: "a neighbour leads", looks: 100, cores: 1.5, idle: 0, follows: true, reached: true},
		{name: "it no longer does", looks: 1, cores: 1.5, idle: 0},
		{name: "it does so on other processors", looks: 100, cores: 1.5, idle: 0.5, follows: true},
		{name: "this process has next to no short work", looks: 100, cores: 0.2, idle: 0, follows: true},
	} {
		for range c.looks {
			p.look(c.cores, 8, c.follows, func() (float64, bool) { return c.idle, !c.unknown })
		}
		require.Equal(t, c.reached, p.reached, c.name)
		require.Equal(t, c.reached && !c.follows, p.leads, "%s: followers must not keep each other at the peak", c.name)
	}
}
