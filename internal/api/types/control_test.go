package types

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"
)

// A gateway refuses a field that it does not know, even if that is zero.
func TestAChangeOfControlsSettingsNamesNoNewerFieldThanItNeeds(t *testing.T) {
	text, err := json.Marshal(ControlSettings{GraceSeconds: 3600})
	require.NoError(t, err)
	require.JSONEq(t, `{"grace_seconds": 3600, "moves_per_node": 0, "replicas": 0}`, string(text))
}
