package portmap

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"

	"github.com/huin/goupnp"
	"github.com/huin/goupnp/dcps/internetgateway2"
	"github.com/huin/goupnp/soap"
)

const (
	// Error codes of AddPortMapping in the WANIPConnection specification.
	codePortConflict        = 718
	codeOnlyPermanentLeases = 725

	upnpAttemptCount = 4
	firstDynamicPort = 49152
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

// findUPnPClient searches for version 1, which gateways of version 2 answer too.
func findUPnPClient(ctx context.Context) (client, error) {
	devices, err := goupnp.DiscoverDevicesCtx(ctx, internetgateway2.URN_WANConnectionDevice_1)
	if err != nil {
		return nil, fmt.Errorf("UPnP: %w", err)
	}
	for _, device := range devices {
		if device.Err != nil {
			continue
		}
		if connection := findWANConnection(device.Root); connection != nil {
			return upnpClient{connection, device.LocalAddr.String()}, nil
		}
	}
	return nil, errors.New("no UPnP gateway answered")
}

func findWANConnection(root *goupnp.RootDevice) (connection wanConnection) {
	root.Device.VisitServices(func(service *goupnp.Service) {
		serviceClient := goupnp.ServiceClient{SOAPClient: service.NewSOAPClient(), RootDevice: root, Service: service}
		switch service.ServiceType {
		case internetgateway2.URN_WANIPConnection_1:
			connection = &internetgateway2.WANIPConnection1{ServiceClient: serviceClient}
		case internetgateway2.URN_WANIPConnection_2:
			connection = &internetgateway2.WANIPConnection2{ServiceClient: serviceClient}
		case internetgateway2.URN_WANPPPConnection_1:
			connection = &internetgateway2.WANPPPConnection1{ServiceClient: serviceClient}
		}
	})
	return connection
}

func (c upnpClient) addMapping(ctx context.Context, internalPort, preferredPort uint16) (uint16, error) {
	ctx, cancel := context.WithTimeout(ctx, upnpAttemptCount*requestTimeout)
	defer cancel()
	port, leaseSeconds := preferredPort, uint32(leaseDuration.Seconds())
	for attempt := 1; ; attempt++ {
		err := c.connection.AddPortMappingCtx(ctx, "", port, "TCP", internalPort, c.internalHost, true, "Pollen", leaseSeconds)
		switch code := getErrorCode(err); {
		case err == nil:
			return port, nil
		case attempt < upnpAttemptCount && code == codePortConflict:
			port = firstDynamicPort + rand.N[uint16](1<<16-firstDynamicPort)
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
