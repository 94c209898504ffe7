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

// expectMapping maps and unmaps port 7400, and compares what the gateway was asked.
func expectMapping(t *testing.T, requests chan string, isExpectedPort func(uint16) bool, expectedRequests ...string) {
	t.Helper()
	ctx, cancel := context.WithCancel(t.Context())
	mapping, err := Add(ctx, 7400)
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
	server := httptest.NewUnstartedServer(upnpGateway(requests))
	var err error
	server.Listener, err = net.Listen("tcp", gatewayIP+":0")
	requireNoError(t, err)
	server.Start()
	defer server.Close()
	link, err := net.InterfaceByName("lan")
	requireNoError(t, err)
	socket, err := net.ListenMulticastUDP("udp4", link, &net.UDPAddr{IP: net.IPv4(239, 255, 255, 250), Port: 1900})
	requireNoError(t, err)
	go answerDatagrams(socket, func([]byte) []byte {
		return fmt.Appendf(nil, "HTTP/1.1 200 OK\r\nST: %s\r\nUSN: uuid:1\r\nLOCATION: %s\r\n\r\n", internetgateway2.URN_WANConnectionDevice_1, server.URL)
	})
	expectMapping(t, requests, func(port uint16) bool { return port >= firstDynamicPort }, "add "+gatewayIP+":7400", "delete")
}

func TestNoGatewayAnswers(t *testing.T) {
	if !enterNamespace(t) {
		return
	}
	if mapping, err := Add(t.Context(), 7400); err == nil {
		t.Errorf("Add() mapped port %d without a gateway", mapping.ExternalPort())
	}
}

// upnpGateway has external port 7400 in use. It records the requests that it accepts.
type upnpGateway chan string

func (g upnpGateway) ServeHTTP(response http.ResponseWriter, request *http.Request) {
	if request.Method == http.MethodGet {
		_, _ = io.WriteString(response, `<root xmlns="urn:schemas-upnp-org:device-1-0"><device><serviceList><service><serviceType>`+
			internetgateway2.URN_WANIPConnection_1+`</serviceType><controlURL>/control</controlURL></service></serviceList></device></root>`)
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
