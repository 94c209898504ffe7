package portmap

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"slices"
	"syscall"
	"time"
)

// These values and layouts are those of the Port Control Protocol, RFC 6887.
const (
	pcpPort        = 5351
	pcpVersion     = 2
	pcpOpcodeMap   = 1
	pcpResponseBit = 0x80
	pcpMaxBytes    = 1100
	// The timeout starts at pcpFirstTimeout and doubles, each time within 10% (section 8.1.1).
	// pcpAttemptCount transmissions take at most a minute, which a renewal has left.
	pcpFirstTimeout = 3 * time.Second
	pcpAttemptCount = 4
)

// pcpMessage is a MAP request or response.
type pcpMessage struct {
	Version, Opcode, _, ResultCode uint8
	LifetimeSeconds                uint32
	ClientAddress                  [16]byte // A response has the server's epoch here.
	Nonce                          [12]byte
	Protocol                       uint8
	_                              [3]byte
	InternalPort, ExternalPort     uint16
	ExternalAddress                [16]byte
}

type pcpClient struct {
	gateway net.IP
	nonce   [12]byte // authorizes the renewal and the deletion
}

func newPCPClient(gateway net.IP, secret []byte) pcpClient {
	digest := sha256.Sum256(slices.Concat(secret, gateway.To16())) // Each gateway gets another nonce (section 11.2).
	return pcpClient{gateway, [12]byte(digest[:])}
}

func (c pcpClient) addMapping(ctx context.Context, internalPort, preferredPort uint16) (uint16, error) {
	port, err := c.requestMapping(ctx, internalPort, preferredPort, leaseDuration)
	if err != nil {
		return 0, fmt.Errorf("PCP: %w", err)
	}
	return port, nil
}

func (c pcpClient) deleteMapping(ctx context.Context, internalPort, _ uint16) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout) // The lease expires anyway.
	defer cancel()
	_, err := c.requestMapping(ctx, internalPort, 0, 0)
	return err
}

func (c pcpClient) requestMapping(ctx context.Context, internalPort, preferredPort uint16, lifetime time.Duration) (externalPort uint16, err error) {
	socket, err := new(net.Dialer).DialContext(ctx, "udp4", (&net.UDPAddr{IP: c.gateway, Port: pcpPort}).String())
	if err != nil {
		return 0, err
	}
	defer socket.Close()
	defer context.AfterFunc(ctx, func() { socket.Close() })()
	request := pcpMessage{
		Version: pcpVersion, Opcode: pcpOpcodeMap, LifetimeSeconds: uint32(lifetime.Seconds()),
		ClientAddress: socket.LocalAddr().(*net.UDPAddr).AddrPort().Addr().As16(), Nonce: c.nonce, Protocol: syscall.IPPROTO_TCP,
		InternalPort: internalPort, ExternalPort: preferredPort, ExternalAddress: netip.IPv4Unspecified().As16(),
	}
	for attempt, timeout := 1, pcpFirstTimeout; ; attempt, timeout = attempt+1, 2*timeout {
		externalPort, err = exchangePCP(socket, request, timeout*9/10+rand.N(timeout/5))
		if attempt == pcpAttemptCount || !errors.Is(err, os.ErrDeadlineExceeded) {
			return externalPort, err
		}
	}
}

// exchangePCP sends request once, and ignores datagrams that are not its response.
func exchangePCP(socket net.Conn, request pcpMessage, timeout time.Duration) (externalPort uint16, err error) {
	err = errors.Join(socket.SetDeadline(time.Now().Add(timeout)), binary.Write(socket, binary.BigEndian, request))
	if err != nil {
		return 0, err
	}
	for buffer := make([]byte, pcpMaxBytes); ; {
		length, err := socket.Read(buffer)
		if err != nil {
			return 0, err
		}
		var response pcpMessage
		_, err = binary.Decode(buffer[:length], binary.BigEndian, &response)
		switch {
		case err != nil || response.Version != pcpVersion || response.Opcode != pcpOpcodeMap|pcpResponseBit || response.Nonce != request.Nonce:
		case response.ResultCode != 0:
			return 0, fmt.Errorf("the gateway refused with result code %d", response.ResultCode)
		default:
			return response.ExternalPort, nil
		}
	}
}
