package portmap

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"syscall"
	"time"
)

// These values and layouts are those of the Port Control Protocol, RFC 6887.
const (
	pcpPort          = 5351
	pcpVersion       = 2
	pcpOpcodeMap     = 1
	pcpResponseBit   = 0x80
	pcpMaxBytes      = 1100
	pcpAttemptCount  = 3
	pcpRetryInterval = 250 * time.Millisecond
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

func newPCPClient(gateway net.IP) pcpClient {
	created := pcpClient{gateway: gateway}
	rand.Read(created.nonce[:])
	return created
}

func (c pcpClient) addMapping(_ context.Context, internalPort, preferredPort uint16) (uint16, error) {
	port, err := c.requestMapping(internalPort, preferredPort, leaseDuration)
	if err != nil {
		return 0, fmt.Errorf("PCP: %w", err)
	}
	return port, nil
}

func (c pcpClient) deleteMapping(_ context.Context, internalPort, _ uint16) error {
	_, err := c.requestMapping(internalPort, 0, 0)
	return err
}

func (c pcpClient) requestMapping(internalPort, preferredPort uint16, lifetime time.Duration) (externalPort uint16, err error) {
	socket, err := net.DialUDP("udp4", nil, &net.UDPAddr{IP: c.gateway, Port: pcpPort})
	if err != nil {
		return 0, err
	}
	defer socket.Close()
	request := pcpMessage{
		Version: pcpVersion, Opcode: pcpOpcodeMap, LifetimeSeconds: uint32(lifetime.Seconds()),
		ClientAddress: socket.LocalAddr().(*net.UDPAddr).AddrPort().Addr().As16(), Nonce: c.nonce, Protocol: syscall.IPPROTO_TCP,
		InternalPort: internalPort, ExternalPort: preferredPort, ExternalAddress: netip.IPv4Unspecified().As16(),
	}
	for attempt := 1; ; attempt++ {
		externalPort, err = exchangePCP(socket, request)
		if attempt == pcpAttemptCount || !errors.Is(err, os.ErrDeadlineExceeded) {
			return externalPort, err
		}
	}
}

// exchangePCP sends request once, and ignores datagrams that are not its response.
func exchangePCP(socket net.Conn, request pcpMessage) (externalPort uint16, err error) {
	err = errors.Join(socket.SetDeadline(time.Now().Add(pcpRetryInterval)), binary.Write(socket, binary.BigEndian, request))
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
