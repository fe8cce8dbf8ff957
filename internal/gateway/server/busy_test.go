package server

import (
	"bufio"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/base/admission"
	"quorate/internal/config"
)

// congest has the gateway's nodes seem far behind, so that no work loses its place for being slow. It must come before any request.
func (r *rig) congest(maxWaiting int) *admission.Gate {
	gate := r.gateway.cluster.Gate
	gate.Backlog, gate.MaxWaiting, gate.MaxWait = func(string) time.Duration { return time.Hour }, maxWaiting, time.Hour
	gate.Load() // Its lock orders the change before the requests.
	return gate
}

// occupy takes all of a congested gate's places, and as many in its line. Those go before any new command.
func occupy(t *testing.T, gate *admission.Gate, inLine int) (release func()) {
	var tickets []*admission.Ticket
	for waiting := 0; waiting < max(inLine, 1); {
		ticket := &admission.Ticket{Wake: func() {}}
		tickets = append(tickets, ticket)
		name := fmt.Sprint("other", len(tickets))
		state := gate.Join(ticket, admission.Call{Repo: name, Subject: name, Begun: true})
		require.NotEqual(t, admission.Refused, state)
		if state == admission.Waiting {
			waiting++
		}
	}
	if inLine == 0 {
		gate.Withdraw(tickets[len(tickets)-1])
	}
	return func() {
		for _, ticket := range tickets {
			gate.Withdraw(ticket)
		}
		for _, ticket := range tickets {
			gate.Leave(ticket)
		}
	}
}

func awaitLine(t *testing.T, gate *admission.Gate, length int) {
	t.Helper()
	require.Eventually(t, func() bool { _, waiting := gate.Load(); return waiting == length }, time.Minute, time.Millisecond)
}

type reply struct {
	status int
	last   bool
	text   string
}

// send writes a request on a connection of its own, but for the last bytes.
func (r *rig) send(request *http.Request, heldBack int) (_ net.Conn, answer func() reply) {
	socket, err := net.Dial("tcp", request.Host)
	require.NoError(r.t, err)
	r.t.Cleanup(func() { socket.Close() })
	var text strings.Builder
	require.NoError(r.t, request.Write(&text))
	_, err = io.WriteString(socket, text.String()[:text.Len()-heldBack])
	require.NoError(r.t, err)
	return socket, func() reply {
		_, _ = io.WriteString(socket, text.String()[text.Len()-heldBack:]) // A refusal may have closed the connection.
		response, err := http.ReadResponse(bufio.NewReader(socket), request)
		require.NoError(r.t, err)
		defer response.Body.Close()
		body, err := io.ReadAll(response.Body)
		require.NoError(r.t, err)
		r.order()
		return reply{response.StatusCode, response.Close, string(body)}
	}
}

func TestAFullGatewaySaysBusyInTheWayThatEachClientPrints(t *testing.T) {
	eachHTTP(t, func(*config.Gateway) {}, func(t *testing.T, r *rig) {
		gate := r.congest(2)
		r.advertisement() // It makes the connection, and the token known.
		release := occupy(t, gate, gate.MaxWaiting)

		response, err := r.client.Do(r.request(http.MethodGet, openingPath, nil))
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Equal(t, "1", response.Header.Get("Retry-After"))
		require.Empty(t, response.Header.Get("Quorate-Request-Id"), "it has cost no record")
		status, text := r.do(http.MethodGet, openingPath, nil)
		require.Equal(t, http.StatusServiceUnavailable, status)
		require.Regexp(t, "^busy: ", text)
		require.Contains(t, r.push(smallPack, create(trunk)), "ng "+trunk+" busy: ")

		status, _ = r.do(http.MethodGet, "/healthz", nil)
		require.Equal(t, http.StatusOK, status)
		token := r.token
		r.token = "a stranger's"
		status, _ = r.do(http.MethodGet, openingPath, nil)
		require.Equal(t, http.StatusUnauthorized, status)

		release()
		r.token = token
		require.Contains(t, r.push(smallPack, create(trunk)), "ok "+trunk)
	})
}

func TestANewConnectionToAFullGatewayIsToldBusy(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	gate := r.congest(2)
	r.advertisement()
	defer occupy(t, gate, gate.MaxWaiting)()
	// It is refused as it is accepted, and then closed, only if its request is there by then.
	require.Eventually(t, func() bool {
		socket, answer := r.send(r.request(http.MethodGet, openingPath, nil), 0)
		defer socket.Close()
		got := answer()
		return got.last && got.status == http.StatusServiceUnavailable && strings.HasPrefix(got.text, "busy: ")
	}, time.Minute, time.Millisecond)
}

func TestTheBodyOfARefusedRequestIsNotTakenForAnother(t *testing.T) {
	t.Parallel()
	const hidden = "GET /healthz HTTP/1.1\r\nHost: x\r\n\r\n"
	r := newRig(t)
	gate := r.congest(2)
	r.advertisement()
	defer occupy(t, gate, gate.MaxWaiting)()
	socket, answer := r.send(r.request(http.MethodGet, openingPath, strings.NewReader(hidden)), len(hidden))
	require.NoError(t, socket.SetReadDeadline(time.Now().Add(100*time.Millisecond)))
	_, err := socket.Read(make([]byte, 1))
	require.Error(t, err, "nothing is answered until the body has been passed over")
	require.NoError(t, socket.SetReadDeadline(time.Time{}))
	require.Equal(t, http.StatusServiceUnavailable, answer().status)
}

func TestARequestWaitsAtTheDoorUntilItsTurnOrUntilItsClientLeaves(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	gate := r.congest(2)
	r.advertisement()
	release := occupy(t, gate, 0)
	leaver, _ := r.send(r.request(http.MethodGet, openingPath, nil), 0)
	awaitLine(t, gate, 1)
	require.NoError(t, leaver.Close())
	awaitLine(t, gate, 0)

	_, answer := r.send(r.request(http.MethodPost, pushPath, strings.NewReader(string(pushBody(smallPack, create(trunk))))), 0)
	awaitLine(t, gate, 1)
	stopped := make(chan error)
	go func() { stopped <- r.server.Shutdown(t.Context()) }()
	release()
	require.Contains(t, answer().text, "ok "+trunk, "a stop waits for it")
	require.NoError(t, <-stopped)
	r.logged(`msg=push .* queue=\d`)
}

func TestSlowClientsHoldNoPlaces(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	gate := r.congest(1000)
	r.advertisement()
	var answers []func() reply
	for i := range 300 {
		body := pushBody(smallPack, create(fmt.Sprint(trunk, i)))
		_, answer := r.send(r.request(http.MethodPost, pushPath, strings.NewReader(string(body))), []int{1, len(body), len(body) + 1}[i%3])
		answers = append(answers, answer)
	}
	r.advertisement()
	require.Eventually(t, func() bool { inHand, waiting := gate.Load(); return inHand+waiting == 0 }, time.Minute, time.Millisecond)
	for _, answer := range answers[:3] {
		require.Contains(t, answer().text, "ok "+trunk)
	}
}

func TestAHandshakeWaitsInTheSameLineOrIsRefusedBeforeIt(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	gate := r.congest(2)
	sample := httptest.NewTLSServer(nil)
	sample.Close()
	r.serve("https://", sample.TLS, sample.Client())
	shakeHands := func() error {
		socket, err := tls.Dial("tcp", strings.TrimPrefix(r.url, "https://"), sample.Client().Transport.(*http.Transport).TLSClientConfig)
		if err == nil {
			socket.Close()
		}
		return err
	}

	release := occupy(t, gate, gate.MaxWaiting)
	require.Error(t, shakeHands())
	release()

	release = occupy(t, gate, 0)
	shaken := make(chan error)
	go func() { shaken <- shakeHands() }()
	awaitLine(t, gate, 1)
	release()
	require.NoError(t, <-shaken)
	inHand, _ := gate.Load()
	require.Zero(t, inHand)
}
