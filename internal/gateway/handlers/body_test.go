package handlers

import (
	"io"
	"net/http"
	"net/http/httptest"
	"runtime"
	"strings"
	"sync"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"

	"quorate/internal/api/types"
	"quorate/internal/auth/authtest"
	"quorate/internal/base/admission"
	"quorate/internal/gateway"
)

// uploader returns a function that sends a body to an API with that memory. A length below zero is not known.
func uploader(t *testing.T, memory *admission.Budget) func(line string, body io.Reader, length int) *httptest.ResponseRecorder {
	access, admin := authtest.NewAccess(t)
	api := New(Options{Access: access, Memory: memory})
	return func(line string, body io.Reader, length int) *httptest.ResponseRecorder {
		method, path, _ := strings.Cut(strings.Replace(line, "{name}", "app", 1), " ")
		request, recorder := httptest.NewRequest(method, types.Prefix+path, body), httptest.NewRecorder()
		request.ContentLength = int64(length)
		request.SetBasicAuth("", admin.Secret)
		api.ServeHTTP(recorder, request)
		return recorder
	}
}

// pause is a part of a body that has no bytes, and takes as long as the function.
type pause func()

func (p pause) Read([]byte) (int, error) {
	p()
	return 0, io.EOF
}

func liveBytes() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

func TestBodiesThatAreArrivingStayWithinTheBudget(t *testing.T) {
	const budget = 16 << 20
	memory, blanks := gateway.NewBudget("test", budget), strings.Repeat(" ", 1<<20)
	upload := uploader(t, memory)
	for _, length := range []int{len(blanks) + 1, -1} {
		var stalled, ended sync.WaitGroup
		before, resume := liveBytes(), make(chan struct{})
		for _, r := range new(Server).operations() {
			stalled.Add(1)
			stall := sync.OnceFunc(stalled.Done)
			ended.Go(func() {
				defer stall()
				body := io.MultiReader(strings.NewReader(blanks), pause(func() { stall(); <-resume }), iotest.ErrReader(io.ErrUnexpectedEOF))
				upload(r.method+" "+r.path, body, length)
			})
		}
		stalled.Wait()
		held, counted := liveBytes()-before, memory.Used()
		close(resume)
		ended.Wait()
		require.Less(t, held, int64(budget))
		require.Positive(t, counted)
		require.Zero(t, memory.Used())
	}
}

func TestABodyIsToldBusyOnlyIfItCouldFitLater(t *testing.T) {
	memory, large := gateway.NewBudget("test", 1<<20), strings.Repeat(" ", 1<<20)
	upload := uploader(t, memory)
	const commit = "POST repos/app/-/commits"
	require.Contains(t, upload(commit, strings.NewReader(`{"x": 1}`), -1).Body.String(), "unknown field")
	for _, length := range []int{len(large), -1} {
		answer := upload(commit, strings.NewReader(large), length)
		require.Equal(t, http.StatusRequestEntityTooLarge, answer.Code)
		require.Contains(t, answer.Body.String(), "request_memory_bytes")
	}

	storm := memory.For("app")
	require.NoError(t, storm.Take(1<<19))
	require.Equal(t, http.StatusServiceUnavailable, upload(commit, strings.NewReader(`{"x": 1}`), -1).Code)
	require.Contains(t, upload("PATCH repos/app/-/settings", strings.NewReader(`{"x": 1}`), -1).Body.String(), "unknown field", "admins get through")
}
