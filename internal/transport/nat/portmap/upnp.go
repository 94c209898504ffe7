package portmap

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"net/url"
	"time"

	"github.com/huin/goupnp"
	"github.com/huin/goupnp/dcps/internetgateway2"
	"github.com/huin/goupnp/httpu"
	"github.com/huin/goupnp/soap"
	"github.com/huin/goupnp/ssdp"
	"github.com/jackpal/gateway"
)

const (
	// Error codes of AddPortMapping in the WANIPConnection specification.
	codePortConflict        = 718
	codeOnlyPermanentLeases = 725

	upnpAttemptCount = 4
	firstDynamicPort = 49152

	searchTimeout   = 2 * time.Second
	searchSendCount = 3
	// These bound the time that a faulty device can take.
	maxDeviceCount, maxServiceCount = 4, 4
)

// wanConnection is the part that all three kinds of WAN service share.
type wanConnection interface {
	AddPortMappingCtx(ctx context.Context, remoteHost string, externalPort uint16, protocol string,
		internalPort uint16, internalHost string, enabled bool, description string, leaseSeconds uint32) error
	DeletePortMappingCtx(ctx context.Context, remoteHost string, externalPort uint16, protocol string) error
}

type upnpClient struct {
	connection   wanConnection
	internalHost string
}

// findUPnPClients returns a client for each WAN service, because a gateway may list disconnected
// ones. It searches for version 1, which gateways of version 2 answer too. It uses only the
// interface of the default route: a mapping on another would not be at the public address.
func findUPnPClients(ctx context.Context) (clients []client, err error) {
	internalHost, err := gateway.DiscoverInterface()
	if err != nil {
		return nil, fmt.Errorf("find the default interface: %w", err)
	}
	locations, err := searchGateways(ctx, internalHost.String())
	for _, location := range locations[:min(len(locations), maxDeviceCount)] {
		connections, fetchErr := fetchWANConnections(ctx, location)
		err = errors.Join(err, fetchErr)
		for _, connection := range connections[:min(len(connections), maxServiceCount)] {
			clients = append(clients, upnpClient{connection, internalHost.String()})
		}
	}
	if len(clients) == 0 {
		return nil, errors.Join(errors.New("no UPnP gateway answered"), err)
	}
	return clients, nil
}

// searchGateways returns the location of each device description.
func searchGateways(ctx context.Context, internalHost string) (locations []*url.URL, err error) {
	searcher, err := httpu.NewHTTPUClientAddr(internalHost)
	if err != nil {
		return nil, err
	}
	defer searcher.Close()
	ctx, cancel := context.WithTimeout(ctx, searchTimeout)
	defer cancel()
	responses, err := ssdp.RawSearch(ctx, searcher, internetgateway2.URN_WANConnectionDevice_1, searchSendCount) //nolint:bodyclose // Each is a parsed datagram.
	for _, response := range responses {
		if location, err := response.Location(); err == nil {
			locations = append(locations, location)
		}
	}
	return locations, err
}

func fetchWANConnections(ctx context.Context, location *url.URL) (connections []wanConnection, err error) {
	root, err := goupnp.DeviceByURLCtx(ctx, location)
	if err != nil {
		return nil, err
	}
	root.Device.VisitServices(func(service *goupnp.Service) {
		serviceClient := goupnp.ServiceClient{SOAPClient: service.NewSOAPClient(), RootDevice: root, Service: service}
		switch service.ServiceType {
		case internetgateway2.URN_WANIPConnection_1:
			connections = append(connections, &internetgateway2.WANIPConnection1{ServiceClient: serviceClient})
		case internetgateway2.URN_WANIPConnection_2:
			connections = append(connections, &internetgateway2.WANIPConnection2{ServiceClient: serviceClient})
		case internetgateway2.URN_WANPPPConnection_1:
			connections = append(connections, &internetgateway2.WANPPPConnection1{ServiceClient: serviceClient})
		}
	})
	return connections, nil
}

func (c upnpClient) addMapping(ctx context.Context, internalPort, preferredPort uint16) (uint16, error) {
	if ctx.Err() != nil {
		return 0, ctx.Err()
	}
	// A cancelled request could create a mapping that nobody deletes.
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), upnpAttemptCount*requestTimeout)
	defer cancel()
	port, leaseSeconds := preferredPort, uint32(leaseDuration.Seconds())
	for attempt := 1; ; attempt++ {
		err := c.connection.AddPortMappingCtx(ctx, "", port, "TCP", internalPort, c.internalHost, true, "Pollen", leaseSeconds)
		switch code := getErrorCode(err); {
		case err == nil:
			return port, nil
		case attempt < upnpAttemptCount && code == codePortConflict:
			// Random ports would leave another permanent mapping after each crash.
			port = firstDynamicPort | uint16(crc32.ChecksumIEEE(fmt.Append(nil, c.internalHost, internalPort, attempt)))
		case attempt < upnpAttemptCount && code == codeOnlyPermanentLeases:
			leaseSeconds = 0
		default:
			return 0, fmt.Errorf("UPnP: %w", err)
		}
	}
}

func (c upnpClient) deleteMapping(ctx context.Context, _, externalPort uint16) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	return c.connection.DeletePortMappingCtx(ctx, "", externalPort, "TCP")
}

func getErrorCode(err error) int {
	if fault, ok := errors.AsType[*soap.SOAPFaultError](err); ok {
		return fault.Detail.UPnPError.Errorcode
	}
	return 0
}
