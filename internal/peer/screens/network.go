package screens

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strings"
	"time"

	"github.com/jackpal/gateway"
)

const (
	// neighborTimeout bounds the wait for the router's answer to an ARP request.
	neighborTimeout      = 500 * time.Millisecond
	neighborPollInterval = 20 * time.Millisecond
	discardPort          = 9
)

// sharedAddressPrefixes begin the hardware addresses of virtual routers (VRRP, HSRP, GLBP), which are the same on many networks.
var sharedAddressPrefixes = []string{"00:00:5e:00:01:", "00:00:0c:07:ac:", "00:00:0c:9f:f", "00:07:b4:0"}

// Network identifies one local network. Its addresses alone do not, because many networks are 192.168.1.0/24.
type Network struct {
	Prefix    netip.Prefix `json:"prefix"`
	Router    netip.Addr   `json:"router"`
	RouterMAC string       `json:"router_mac"`
}

// Attachment is this computer's connection to a Network.
type Attachment struct {
	Network
	InterfaceIndex int
	Address        netip.Addr
}

// NetworkFinder reads the computer's connections.
type NetworkFinder interface {
	// ListRouters returns the routers of the default routes.
	ListRouters() ([]netip.Addr, error)
	// FindAttachment returns the connection whose subnet has router.
	FindAttachment(router netip.Addr) (Attachment, error)
}

// identifyNetwork returns the first network that has a default route and can be recognized later. A VPN's tunnel cannot.
func identifyNetwork(finder NetworkFinder) (Network, error) {
	routers, err := finder.ListRouters()
	if len(routers) == 0 {
		err = errors.New("this computer is not connected to a network with an IPv4 router")
	}
	for _, router := range routers {
		attachment, findErr := finder.FindAttachment(router)
		isShared := slices.ContainsFunc(sharedAddressPrefixes, func(prefix string) bool { return strings.HasPrefix(attachment.RouterMAC, prefix) })
		if findErr == nil && !isShared {
			return attachment.Network, nil
		}
		if err = findErr; isShared {
			err = fmt.Errorf("router %v has the hardware address %s, which many networks share", router, attachment.RouterMAC)
		}
	}
	return Network{}, fmt.Errorf("nothing is shared, because Pollen could not tell this network from others: %w", err)
}

// SystemNetworks is the NetworkFinder of the operating system.
type SystemNetworks struct{}

// ListRouters implements NetworkFinder.
func (SystemNetworks) ListRouters() (routers []netip.Addr, err error) {
	addresses, err := gateway.DiscoverGateways()
	for _, address := range addresses {
		routers = append(routers, convertAddress(address))
	}
	return routers, err
}

// FindAttachment implements NetworkFinder. It refuses a public subnet, whose other hosts are strangers.
func (SystemNetworks) FindAttachment(router netip.Addr) (Attachment, error) {
	if !router.Is4() || !router.IsPrivate() {
		return Attachment{}, fmt.Errorf("router %v does not have a private IPv4 address", router)
	}
	attachments, err := listAttachments(router)
	if err != nil {
		return Attachment{}, fmt.Errorf("list the network interfaces: %w", err)
	}
	if len(attachments) == 0 {
		return Attachment{}, fmt.Errorf("no network interface is in the subnet of router %v", router)
	}
	// A cable and Wi-Fi can lead to one network, or to two with the same addresses. Answers may leave by either interface.
	chosen := attachments[0]
	chosen.RouterMAC, err = resolveRouter(attachments)
	return chosen, err
}

func listAttachments(router netip.Addr) (attachments []Attachment, err error) {
	interfaces, err := net.Interfaces()
	for _, candidate := range interfaces {
		if candidate.Flags&net.FlagRunning == 0 || len(candidate.HardwareAddr) == 0 {
			continue
		}
		addresses, err := candidate.Addrs()
		if err != nil {
			return nil, err
		}
		for _, address := range addresses {
			if prefix, err := netip.ParsePrefix(address.String()); err == nil && prefix.Contains(router) {
				attachments = append(attachments, Attachment{Network{Prefix: prefix.Masked(), Router: router}, candidate.Index, prefix.Addr()})
			}
		}
	}
	return attachments, err
}

// resolveRouter returns the hardware address that the router has on every one of attachments.
func resolveRouter(attachments []Attachment) (routerMAC string, err error) {
	for _, attachment := range attachments {
		address, err := readNeighbor(attachment)
		for deadline := time.Now().Add(neighborTimeout); len(address) == 0 && err == nil && time.Now().Before(deadline); {
			requestNeighbor(attachment)
			time.Sleep(neighborPollInterval)
			address, err = readNeighbor(attachment)
		}
		switch {
		case err != nil:
			return "", fmt.Errorf("read the hardware address of router %v: %w", attachment.Router, err)
		case len(address) == 0:
			return "", fmt.Errorf("router %v does not answer", attachment.Router)
		case routerMAC != "" && routerMAC != address.String():
			return "", fmt.Errorf("this computer is connected to two networks with the addresses %v", attachment.Prefix)
		}
		routerMAC = address.String()
	}
	return routerMAC, nil
}

// requestNeighbor makes the system resolve the router, with an empty datagram to its discard port.
func requestNeighbor(attachment Attachment) {
	dialer := net.Dialer{LocalAddr: &net.UDPAddr{IP: attachment.Address.AsSlice()}, Control: bindToInterface(attachment.InterfaceIndex)}
	if conn, err := dialer.Dial("udp4", netip.AddrPortFrom(attachment.Router, discardPort).String()); err == nil {
		_, _ = conn.Write(nil) // The caller notices the missing entry.
		conn.Close()
	}
}

func convertAddress(address net.IP) netip.Addr {
	converted, _ := netip.AddrFromSlice(address) // The zero value matches nothing.
	return converted.Unmap()
}
