// canShareListeningPort is not built for macOS.
//go:build !darwin

package transport

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/identity/identitytest"
	"pollen/internal/transport/nat/entries"
	"pollen/internal/transport/proxy"
)

func TestRedialsOfACoordinatorThroughAProxyShareARouterEntry(t *testing.T) {
	const dialCount = 10
	refusing := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) { response.WriteHeader(http.StatusBadGateway) }))
	defer refusing.Close()
	selector, err := proxy.Selector{}.ApplySetting(refusing.URL)
	requireNoError(t, err)
	member := startEndpoint(t, Config{Identity: identitytest.NewMember(t, identitytest.NewAuthority(t), 1), Proxy: selector})
	if !canShareListeningPort(t, member.Address()) {
		t.Skip("the system does not share a listening port")
	}
	freeCount := member.CountFreeEntries(entries.Server)
	for range dialCount {
		_, err := member.DialServer(newTestContext(t), "coordinator.test:443", identity.RoleCoordinator)
		if failure := member.ProxyFailure(); err == nil || failure == nil || !strings.Contains(failure.Error(), "502") {
			t.Fatalf("DialServer() error = %v, ProxyFailure() = %v; expected the proxy's answer", err, failure)
		}
	}
	if usedCount := freeCount - member.CountFreeEntries(entries.Server); usedCount != 1 {
		t.Errorf("%d dials took %d entries, expected 1", dialCount, usedCount)
	}
}
