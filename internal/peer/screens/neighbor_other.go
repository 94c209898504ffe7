//go:build !linux && !darwin && !windows

package screens

import (
	"errors"
	"net"
	"syscall"
)

func readNeighbor(Attachment) (net.HardwareAddr, error) { return nil, errors.ErrUnsupported }

func bindToInterface(int) func(_, _ string, conn syscall.RawConn) error { return nil }
