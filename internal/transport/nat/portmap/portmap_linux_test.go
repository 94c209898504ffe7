package portmap

import (
	"context"
	"encoding/binary"
	"encoding/xml"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os/exec"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/huin/goupnp/dcps/internetgateway2"

	"pollen/internal/testbed/namespacetest"
)

const gatewayIP = "192.168.77.1"

// enterNamespace keeps every discovery packet away from real routers. It
// returns true in the process that should run the test.
func enterNamespace(t *testing.T) bool {
	t.Helper()
	if !namespacetest.Enter(t) {
		return false
	}
	const script = `ip link add lan up type veth peer name far; ip link set far up; ip address add "$0/24" dev lan; ip route add default via "$0"`
	if output, err := exec.CommandContext(t.Context(), "sh", "-ec", script, gatewayIP).CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	return true
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// answerDatagrams runs until the process exits.
func answerDatagrams(socket *net.UDPConn, buildAnswer func(request []byte) []byte) {
	buffer := make([]byte, 1500)
	for {
		if length, source, err := socket.ReadFromUDP(buffer); err == nil {
			_, _ = socket.WriteToUDP(buildAnswer(buffer[:length]), source)
		}
	}
}

var testSecret = []byte("secret")

// expectMapping maps and unmaps port 7400, and compares what the gateway was asked.
func expectMapping(t *testing.T, requests chan string, isExpectedPort func(uint16) bool, expectedRequests ...string) {
	t.Helper()
	ctx, cancel := context.WithCancel(t.Context())
	mapping, err := Add(ctx, 7400, testSecret)
	cancel()
	requireNoError(t, err)
	if !isExpectedPort(mapping.ExternalPort()) {
		t.Errorf("unexpected external port %d", mapping.ExternalPort())
	}
	requireNoError(t, mapping.Maintain(ctx))
	var actual []string
	for len(requests) > 0 {
		actual = append(actual, <-requests)
	}
	actual = slices.Compact(actual)
	if !slices.Equal(actual, expectedRequests) {
		t.Errorf("requests = %q, expected %q", actual, expectedRequests)
	}
}

func TestNATPMPGatewayAssignsAnotherPort(t *testing.T) {
	if !enterNamespace(t) {
		return
	}
	socket, err := net.ListenUDP("udp4", &net.UDPAddr{IP: net.ParseIP(gatewayIP), Port: 5351})
	requireNoError(t, err)
	requests := make(chan string, 16)
	go answerDatagrams(socket, func(request []byte) []byte {
		requests <- fmt.Sprintf("opcode %d port %d lease %d", request[1], binary.BigEndian.Uint16(request[4:]), binary.BigEndian.Uint32(request[8:]))
		return slices.Concat([]byte{0, 128 + request[1], 0, 0, 0, 0, 0, 1}, request[4:6], binary.BigEndian.AppendUint16(nil, 50000), request[8:12])
	})
	expectMapping(t, requests, func(port uint16) bool { return port == 50000 }, "opcode 2 port 7400 lease 3600", "opcode 2 port 7400 lease 0")
}

func TestUPnPGatewayWithAConflictAndPermanentLeases(t *testing.T) {
	if !enterNamespace(t) {
		return
	}
	requests := make(chan string, 16)
	startUPnPGateway(t, upnpGateway(requests))
	expectMapping(t, requests, func(port uint16) bool { return port >= firstDynamicPort }, "add "+gatewayIP+":7400", "delete")
}

func startUPnPGateway(t *testing.T, handler http.Handler) {
	t.Helper()
	server := httptest.NewUnstartedServer(handler)
	var err error
	server.Listener, err = net.Listen("tcp", gatewayIP+":0")
	requireNoError(t, err)
	server.Start()
	t.Cleanup(server.Close)
	link, err := net.InterfaceByName("lan")
	requireNoError(t, err)
	socket, err := net.ListenMulticastUDP("udp4", link, &net.UDPAddr{IP: net.IPv4(239, 255, 255, 250), Port: 1900})
	requireNoError(t, err)
	go answerDatagrams(socket, func([]byte) []byte {
		return fmt.Appendf(nil, "HTTP/1.1 200 OK\r\nST: %s\r\nUSN: uuid:1\r\nLOCATION: %s\r\n\r\n", internetgateway2.URN_WANConnectionDevice_1, server.URL)
	})
}

func TestUPnPTriesEveryServiceOnTheDefaultInterface(t *testing.T) {
	if !enterNamespace(t) {
		return
	}
	const script = `ip link add vpn up type veth peer name peer; ip address add 10.9.0.2/24 dev vpn
		nft 'table ip firewall { chain output { type filter hook output priority 0; oifname vpn drop; }; }'`
	if output, err := exec.CommandContext(t.Context(), "sh", "-ec", script).CombinedOutput(); err != nil {
		t.Skipf("no interface that refuses multicast: %v: %s", err, output)
	}
	routes := http.NewServeMux()
	routes.Handle("POST /connected", upnpGateway(make(chan string, 16)))
	routes.HandleFunc("GET /", func(response http.ResponseWriter, _ *http.Request) {
		_, _ = io.WriteString(response, describeGateway("/first", "/connected", "/last"))
	})
	startUPnPGateway(t, routes)
	crashed, err := Add(t.Context(), 7400, testSecret)
	requireNoError(t, err)
	restarted, err := Add(t.Context(), 7400, testSecret)
	requireNoError(t, err)
	if restarted.ExternalPort() != crashed.ExternalPort() {
		t.Errorf("actual port %d after a restart, expected the permanent mapping of %d", restarted.ExternalPort(), crashed.ExternalPort())
	}
}

// The gateway answers after a second, and renews a mapping only for the nonce that created it.
func TestRestartedProcessRenewsItsPCPMapping(t *testing.T) {
	if !enterNamespace(t) {
		return
	}
	socket, err := net.ListenUDP("udp4", &net.UDPAddr{IP: net.ParseIP(gatewayIP), Port: 5351})
	requireNoError(t, err)
	var nonce []byte
	go answerDatagrams(socket, func(request []byte) []byte {
		const notAuthorized = 2
		if request[0] != 2 {
			return append([]byte{2, 128, 0, 1}, make([]byte, 20)...) // UNSUPP_VERSION
		}
		resultCode := byte(0)
		if nonce == nil {
			nonce = slices.Clone(request[24:36])
			time.Sleep(time.Second)
		} else if !slices.Equal(nonce, request[24:36]) {
			resultCode = notAuthorized
		}
		return slices.Concat([]byte{2, 129, 0, resultCode}, request[4:])
	})
	for range 2 {
		_, err := Add(t.Context(), 7400, testSecret)
		requireNoError(t, err)
	}
}

func TestPCPGatewayThatLosesARequest(t *testing.T) {
	if !enterNamespace(t) {
		return
	}
	socket, err := net.ListenUDP("udp4", &net.UDPAddr{IP: net.ParseIP(gatewayIP), Port: 5351})
	requireNoError(t, err)
	requests := make(chan string, 16)
	var nonce []byte
	go answerDatagrams(socket, func(request []byte) []byte {
		if request[0] != 2 || len(request) != 60 {
			return append([]byte{2, 128, 0, 1}, make([]byte, 20)...) // UNSUPP_VERSION
		}
		if nonce == nil {
			nonce = slices.Clone(request[24:36])
			return nil
		}
		requests <- fmt.Sprintf("%s protocol %d port %d lease %d", net.IP(request[8:24]), request[36], binary.BigEndian.Uint16(request[40:]), binary.BigEndian.Uint32(request[4:]))
		return slices.Concat([]byte{2, 129, 0, 0}, request[4:8], make([]byte, 16), nonce, request[36:42], binary.BigEndian.AppendUint16(nil, 50000), request[44:])
	})
	expectMapping(t, requests, func(port uint16) bool { return port == 50000 }, gatewayIP+" protocol 6 port 7400 lease 3600", gatewayIP+" protocol 6 port 7400 lease 0")
}

// failingClient refuses every renewal.
type failingClient struct{ isDeleted bool }

func (*failingClient) addMapping(context.Context, uint16, uint16) (uint16, error) { return 0, io.EOF }

func (c *failingClient) deleteMapping(context.Context, uint16, uint16) error {
	c.isDeleted = true
	return nil
}

func TestFailedRenewalDeletesTheMapping(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var gateway failingClient
		err := (&Mapping{client: &gateway}).Maintain(t.Context())
		if err == nil || !gateway.isDeleted {
			t.Errorf("Maintain() = %v, deleted = %t; expected an error and true", err, gateway.isDeleted)
		}
	})
}

func describeGateway(controlPaths ...string) string {
	var services []byte
	for _, path := range controlPaths {
		services = fmt.Appendf(services, "<service><serviceType>%s</serviceType><controlURL>%s</controlURL></service>", internetgateway2.URN_WANIPConnection_1, path)
	}
	return fmt.Sprintf(`<root xmlns="urn:schemas-upnp-org:device-1-0"><device><serviceList>%s</serviceList></device></root>`, services)
}

func TestNoGatewayAnswers(t *testing.T) {
	if !enterNamespace(t) {
		return
	}
	if mapping, err := Add(t.Context(), 7400, testSecret); err == nil {
		t.Errorf("Add() mapped port %d without a gateway", mapping.ExternalPort())
	}
}

// upnpGateway has external port 7400 in use. It records the requests that it accepts.
type upnpGateway chan string

func (g upnpGateway) ServeHTTP(response http.ResponseWriter, request *http.Request) {
	if request.Method == http.MethodGet {
		_, _ = io.WriteString(response, describeGateway("/control"))
		return
	}
	var call struct {
		Add *struct {
			NewExternalPort, NewInternalPort, NewInternalClient, NewLeaseDuration string
		} `xml:"Body>AddPortMapping"`
	}
	code := 0
	switch err := xml.NewDecoder(request.Body).Decode(&call); {
	case err != nil:
		g <- err.Error()
	case call.Add == nil:
		g <- "delete"
	case call.Add.NewExternalPort == "7400":
		code = codePortConflict
	case call.Add.NewLeaseDuration != "0":
		code = codeOnlyPermanentLeases
	default:
		g <- "add " + call.Add.NewInternalClient + ":" + call.Add.NewInternalPort
	}
	body := "<Response/>"
	if code != 0 {
		response.WriteHeader(http.StatusInternalServerError)
		body = fmt.Sprintf("<s:Fault><detail><UPnPError><errorCode>%d</errorCode></UPnPError></detail></s:Fault>", code)
	}
	_, _ = io.WriteString(response, `<s:Envelope xmlns:s="http://schemas.xmlsoap.org/soap/envelope/"><s:Body>`+body+`</s:Body></s:Envelope>`)
}
