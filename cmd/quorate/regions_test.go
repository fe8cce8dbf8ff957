package main

import (
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/api/types"
)

func TestOnlyAMemberIsSaidToKeepItsPushesInForks(t *testing.T) {
	members := []types.RegionStatus{{Name: "east"}, {Name: "north"}}
	require.Contains(t, whereThePushesAre("north", members), "quorate regions unsent")
	require.Contains(t, whereThePushesAre("west", members), "quorate export")
}
