package dlna

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"net"
	"strings"
	"time"

	"github.com/anacrolix/dms/ssdp"
	"golang.org/x/net/ipv4"
	"golang.org/x/time/rate"

	"pollen/internal/peer/screens"
	"pollen/internal/platform/wait"
)

const (
	notifyInterval = 30 * time.Second
	// maxAge is the least that DLNA allows.
	maxAge          = 30 * time.Minute
	maxDatagramSize = 2048
	// Searches beyond this rate get no answer. A television sends about ten in a burst.
	searchesPerSecond, searchBurst = 20, 60
	multicastTTL                   = 2
)

// advertiser announces the server by SSDP, and answers searches. Unlike ssdp.Server it checks the network
// before every datagram, limits its rate, and has no goroutine that outlives it.
type advertiser struct {
	conn     *net.UDPConn
	endpoint screens.Endpoint
	deviceID string
	targets  []string
	// headers are those that announcements and answers share.
	headers string
}

func newAdvertiser(s *server, endpoint screens.Endpoint) (*advertiser, error) {
	device, err := net.InterfaceByIndex(endpoint.InterfaceIndex)
	if err != nil {
		return nil, err
	}
	conn, err := net.ListenMulticastUDP("udp4", device, ssdp.NetAddr)
	if err != nil {
		return nil, fmt.Errorf("listen for televisions: %w", err)
	}
	// After a failure only players on this computer, or beyond a bridge, miss the announcements.
	_, _ = ipv4.NewPacketConn(conn).SetMulticastTTL(multicastTTL), ipv4.NewPacketConn(conn).SetMulticastLoopback(true)
	a := &advertiser{conn: conn, endpoint: endpoint, deviceID: s.deviceID, targets: []string{"upnp:rootdevice", s.deviceID, deviceType}}
	a.headers = fmt.Sprintf("CACHE-CONTROL: max-age=%.0f\r\nLOCATION: http://%s%s\r\nSERVER: %s\r\n", maxAge.Seconds(), s.host, descriptionPath, serverName)
	for _, service := range s.services {
		a.targets = append(a.targets, service.getType())
	}
	return a, nil
}

// run closes the socket before it returns.
func (a *advertiser) run(ctx context.Context) error {
	defer wait.StartTask(ctx, func(ctx context.Context) {
		defer a.conn.Close()
		for a.announce("ssdp:alive", a.headers); wait.Sleep(ctx, notifyInterval); {
			a.announce("ssdp:alive", a.headers)
		}
		a.announce("ssdp:byebye", "")
	})()
	limiter, buffer := rate.NewLimiter(searchesPerSecond, searchBurst), make([]byte, maxDatagramSize)
	for {
		size, client, err := a.conn.ReadFromUDP(buffer)
		if ctx.Err() != nil {
			return nil
		} else if err != nil { // Windows reports an oversized datagram, or a client's closed port, as an error.
			wait.Sleep(ctx, time.Second/searchesPerSecond)
		} else if targets := a.matchSearch(buffer[:size]); len(targets) > 0 && limiter.Allow() && a.endpoint.IsAdmitted(client.IP) {
			for _, target := range targets {
				a.send(client, "HTTP/1.1 200 OK\r\n"+a.headers+"EXT:\r\nST: "+target, target)
			}
		}
	}
}

// matchSearch returns the targets that datagram searches for.
func (a *advertiser) matchSearch(datagram []byte) (targets []string) {
	request, err := ssdp.ReadRequest(bufio.NewReader(bytes.NewReader(datagram)))
	if err != nil || request.Method != "M-SEARCH" || strings.Trim(request.Header.Get("MAN"), `"`) != "ssdp:discover" {
		return nil
	}
	for _, target := range a.targets {
		if requested := request.Header.Get("ST"); requested == "ssdp:all" || requested == target {
			targets = append(targets, target)
		}
	}
	return targets
}

func (a *advertiser) announce(subtype, headers string) {
	if !a.endpoint.IsAdmitted(a.endpoint.Listener.Addr().(*net.TCPAddr).IP) {
		return
	}
	for _, target := range a.targets {
		a.send(ssdp.NetAddr, "NOTIFY * HTTP/1.1\r\nHOST: "+ssdp.AddrString+"\r\n"+headers+"NTS: "+subtype+"\r\nNT: "+target, target)
	}
}

// send ends message with the unique service name of target.
func (a *advertiser) send(destination *net.UDPAddr, message, target string) {
	name := a.deviceID
	if target != a.deviceID {
		name += "::" + target
	}
	_, _ = a.conn.WriteToUDP([]byte(message+"\r\nUSN: "+name+"\r\n\r\n"), destination) // Clients repeat their searches.
}
