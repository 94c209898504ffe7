package peer

import (
	"cmp"
	"net"
	"strconv"

	"pollen/internal/peer/discovery"
	"pollen/internal/transport"
)

// listenAtFormerPort is transport.Listen, except that a choice of any free port prefers that of the previous
// process. The other members have it in their address books, which only a coordinator would bring up to date.
func listenAtFormerPort(config transport.Config) (*transport.Endpoint, error) {
	formerPort, err := discovery.ReadListeningPort(config.Host.FS(), config.StateDirectory)
	if err != nil {
		return nil, err
	}
	if name, port, err := net.SplitHostPort(cmp.Or(config.Address, ":0")); err == nil && port == "0" && formerPort != 0 {
		former := config
		former.Address = net.JoinHostPort(name, strconv.Itoa(int(formerPort)))
		if endpoint, err := transport.Listen(former); err == nil {
			return endpoint, nil
		}
	}
	return transport.Listen(config)
}
