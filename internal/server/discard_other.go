//go:build !linux

package server

import (
	"errors"
	"net"
)

// discardPackets needs the socket filters of Linux.
func discardPackets(net.Listener) error { return errors.ErrUnsupported }
