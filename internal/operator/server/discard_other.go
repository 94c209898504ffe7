//go:build !linux

package server

import (
	"errors"

	"pollen/internal/platform/host"
)

// discardPackets needs the socket filters of Linux.
func discardPackets(host.Host, string) (release func(), err error) {
	return func() {}, errors.ErrUnsupported
}
