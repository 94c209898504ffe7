package screens

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"pollen/internal/platform/page"
	"pollen/internal/platform/wait"
	"pollen/internal/platform/wait/waittest"
)

const homeMAC, cafeMAC = "02:00:00:00:00:01", "02:00:00:00:00:02"

// loopbackNetwork presents loopback as a network whose router has the stored hardware address. Without one there is no network.
type loopbackNetwork struct{ routerMAC atomic.Value }

func newLoopbackNetwork(routerMAC string) *loopbackNetwork {
	network := new(loopbackNetwork)
	network.routerMAC.Store(routerMAC)
	return network
}

func (*loopbackNetwork) ListRouters() ([]netip.Addr, error) {
	return []netip.Addr{netip.MustParseAddr("127.0.0.254")}, nil
}

func (n *loopbackNetwork) FindAttachment(router netip.Addr) (Attachment, error) {
	routerMAC := n.routerMAC.Load().(string)
	if routerMAC == "" {
		return Attachment{}, errors.New("no answer")
	}
	return Attachment{Network: Network{netip.MustParsePrefix("127.0.0.0/24"), router, routerMAC}, Address: netip.MustParseAddr("127.0.0.1")}, nil
}

// newTestSwitch serves the token, and then nothing more, in a response that never ends.
func newTestSwitch(stateDirectory string, network NetworkFinder) *Switch {
	return NewSwitch(Config{StateDirectory: stateDirectory, Name: "test", Networks: network, Serve: func(ctx context.Context, endpoint Endpoint) error {
		return page.Serve(ctx, endpoint.Listener, http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
			_, _ = io.WriteString(response, endpoint.Token)
			_ = http.NewResponseController(response).Flush()
			<-request.Context().Done()
		}))
	}})
}

func turnOn(t *testing.T, s *Switch) Status {
	t.Helper()
	if err := s.TurnOn(); err != nil || s.Status().Address == "" {
		t.Fatalf("TurnOn: %v, status %+v", err, s.Status())
	}
	return s.Status()
}

// openResponse returns the running response of the server in status, or nil if there is no answer.
func openResponse(t *testing.T, status Status) io.Reader {
	t.Helper()
	response, err := http.Get("http://" + status.Address)
	if err != nil {
		return nil
	}
	t.Cleanup(func() { response.Body.Close() })
	token := make([]byte, minTokenLength)
	if _, err := io.ReadFull(response.Body, token); err != nil || string(token) != status.Token {
		t.Fatalf("actual token %q, %v, expected %q", token, err, status.Token)
	}
	return response.Body
}

func expectAbort(t *testing.T, body io.Reader) {
	t.Helper()
	if _, err := io.ReadAll(body); err == nil {
		t.Error("the response ended without an error")
	}
}

func TestSwitchAnswersOnlyOnItsNetwork(t *testing.T) {
	t.Parallel()
	network := newLoopbackNetwork(homeMAC)
	s := newTestSwitch(t.TempDir(), network)
	home := turnOn(t, s)
	running := openResponse(t, home)
	network.routerMAC.Store(cafeMAC)
	if openResponse(t, home) != nil {
		t.Error("another network with the same addresses got an answer before the periodic check")
	}
	defer wait.StartTask(t.Context(), s.Run)()
	expectAbort(t, running)
	if status := s.Status(); !status.IsOn || status.Token != "" || !errors.Is(status.Problem, errOtherNetwork) {
		t.Errorf("on the other network: actual %+v", status)
	}
	network.routerMAC.Store(homeMAC)
	waittest.Until(t, "the server is back", func() bool { return s.Status().Token == home.Token })
	network.routerMAC.Store(cafeMAC)
	if turnOn(t, s).Token == home.Token {
		t.Error("the grant for another network kept the token")
	}
}

func TestUnidentifiedNetworkGetsNothing(t *testing.T) {
	for routerMAC, expected := range map[string]string{"": "no answer", "00:00:5e:00:01:01": "many networks share"} {
		s := newTestSwitch(t.TempDir(), newLoopbackNetwork(routerMAC))
		if err := s.TurnOn(); err == nil || !strings.Contains(err.Error(), expected) || s.Status().IsOn {
			t.Errorf("router %q: actual %v and %+v, expected %q", routerMAC, err, s.Status(), expected)
		}
	}
}

func TestChangesEndResponsesAndLastThroughRestarts(t *testing.T) {
	t.Parallel()
	stateDirectory, network := t.TempDir(), newLoopbackNetwork(homeMAC)
	s := newTestSwitch(stateDirectory, network)
	stop := wait.StartTask(t.Context(), s.Run)
	first := turnOn(t, s)
	running := openResponse(t, first)
	if err := s.RevokeToken(); err != nil || s.Status().Token == first.Token {
		t.Fatalf("RevokeToken: %v, status %+v", err, s.Status())
	}
	expectAbort(t, running)
	second := s.Status()
	stop()

	s = newTestSwitch(stateDirectory, network)
	defer wait.StartTask(t.Context(), s.Run)()
	waittest.Until(t, "the server is back", func() bool { return s.Status().Token == second.Token })
	running = openResponse(t, s.Status())
	if err := s.TurnOff(); err != nil {
		t.Fatal(err)
	}
	expectAbort(t, running)
	if newTestSwitch(stateDirectory, network).Status().IsOn || turnOn(t, s).Token == second.Token {
		t.Error("the switch or its token outlasted TurnOff")
	}
}

func TestTokenCanBeRevokedWhileStopped(t *testing.T) {
	stateDirectory := t.TempDir()
	path, former := getGrantPath(stateDirectory, "test"), grant{Format: grantFormat, Token: strings.Repeat("A", minTokenLength)}
	if err := RevokeStopped(stateDirectory, "test"); !errors.Is(err, errNoToken) {
		t.Errorf("while off: actual %v, expected %v", err, errNoToken)
	}
	if err := errors.Join(former.writeFile(path), RevokeStopped(stateDirectory, "test")); err != nil {
		t.Fatal(err)
	}
	if actual, err := readGrant(path); actual == nil || actual.Token == former.Token {
		t.Errorf("actual %+v, %v, expected a new token", actual, err)
	}
}

func TestDamagedGrantIsOff(t *testing.T) {
	for _, contents := range []string{"", `{"format":1,"token":""}`, `{"format":2,"token":"` + strings.Repeat("A", minTokenLength) + `"}`} {
		stateDirectory := t.TempDir()
		if err := os.WriteFile(getGrantPath(stateDirectory, "test"), []byte(contents), 0o600); err != nil {
			t.Fatal(err)
		}
		if status := newTestSwitch(stateDirectory, nil).Status(); status.IsOn || status.Problem == nil {
			t.Errorf("%q: actual %+v, expected off with a problem", contents, status)
		}
	}
}

func TestClientOutsideTheSubnetIsRefused(t *testing.T) {
	admissions := make(chan [2]bool, 1)
	s := NewSwitch(Config{StateDirectory: t.TempDir(), Name: "test", Networks: newLoopbackNetwork(homeMAC), Serve: func(_ context.Context, endpoint Endpoint) error {
		admissions <- [2]bool{endpoint.IsAdmitted(net.IPv4(127, 0, 0, 9)), endpoint.IsAdmitted(net.IPv4(127, 0, 1, 9))}
		return endpoint.Listener.Close()
	}})
	turnOn(t, s)
	if actual := <-admissions; actual != [2]bool{true, false} {
		t.Errorf("admission inside and outside the subnet: actual %v", actual)
	}
}

func TestTerminalCodeIsReadable(t *testing.T) {
	if _, err := exec.LookPath("zbarimg"); err != nil {
		t.Skip("zbarimg is not on PATH")
	}
	const link, scale = "http://192.168.1.20:41234/ABCDEFGHIJKLMNOPQRSTUVWXYZ/library/", 4
	code, err := NewQRCode(link)
	if err != nil {
		t.Fatal(err)
	}
	var rows []string
	for line := range strings.Lines(strings.NewReplacer("\x1b[30;107m", "", "\x1b[0m", "").Replace(code.FormatForTerminal())) {
		for _, darkBlock := range []string{"▀", "▄"} {
			dark, light := strings.Repeat("1", scale), strings.Repeat("0", scale)
			rows = append(rows, strings.Repeat(strings.NewReplacer(darkBlock, dark, "█", dark, "▀", light, "▄", light, " ", light).Replace(line), scale))
		}
	}
	path := filepath.Join(t.TempDir(), "code.pbm")
	header := fmt.Sprintf("P1\n%d %d\n", strings.Index(rows[0], "\n"), scale*len(rows))
	if err := os.WriteFile(path, []byte(header+strings.Join(rows, "")), 0o600); err != nil {
		t.Fatal(err)
	}
	if actual, err := exec.CommandContext(t.Context(), "zbarimg", "--quiet", "--raw", "--nodbus", path).Output(); err != nil || string(actual) != link+"\n" {
		t.Errorf("actual %q, %v, expected %q", actual, err, link)
	}
}

func TestTurningOffRefusesTheFormerTokenBeforeItClosesThePort(t *testing.T) {
	directory, endpoints := t.TempDir(), make(chan Endpoint, 2)
	s := newTestSwitch(directory, newLoopbackNetwork("02:00:00:00:00:01"))
	s.config.RefusalPeriod, s.config.Serve = time.Millisecond, func(ctx context.Context, endpoint Endpoint) error {
		endpoints <- endpoint
		<-ctx.Done()
		return endpoint.Listener.Close()
	}
	status := turnOn(t, s)
	<-endpoints
	if err := s.TurnOff(); err != nil || len(endpoints) == 0 {
		t.Fatalf("actual error %v and %d further servers, expected one that refuses", err, len(endpoints))
	}
	if actual := <-endpoints; actual.Listener.Addr().String() != status.Address || actual.Token == status.Token || actual.Token == "" {
		t.Errorf("actual address %s and token %q, expected %s with a new token", actual.Listener.Addr(), actual.Token, status.Address)
	}
	if s.Status() != (Status{}) || newTestSwitch(directory, s.config.Networks).Status().IsOn {
		t.Errorf("actual %+v, expected a switch that is off, also after a restart", s.Status())
	}
}
