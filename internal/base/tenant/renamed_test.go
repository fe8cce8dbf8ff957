package tenant

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestWorkIsChargedToThePresentName(t *testing.T) {
	Rename("acme/sold", "newco/bought")
	require.Equal(t, []string{"newco/", "acme/"}, []string{Of("acme/sold").Name, Of("acme/kept").Name})
	require.Zero(t, testing.AllocsPerRun(100, func() { Of("acme/sold"); Of("acme/kept") }))
	Rename("acme/sold", "")
	require.Equal(t, "acme/", Of("acme/sold").Name)
}
