package region

import (
	"net/http"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"quorate/internal/api/types"
)

func TestAPrimaryThatIsRolledBackEndsTheFetchingOfKeys(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		answers := []error{errCutOff, types.Errorf(http.StatusNotFound, "no such call"), nil}
		ask := func() (err error) {
			err, answers = answers[0], answers[1:]
			return err
		}
		require.ErrorContains(t, insist(t.Context(), ask), "no such call")
		require.NoError(t, insist(t.Context(), ask))
	})
}
