package screens

import (
	"encoding/binary"
	"net"
	"syscall"
	"unsafe"

	"golang.org/x/sys/windows"
)

var sendARP = windows.NewLazySystemDLL("iphlpapi.dll").NewProc("SendARP")

// readNeighbor returns the router's hardware address. SendARP takes it from the ARP table, or requests it.
func readNeighbor(attachment Attachment) (net.HardwareAddr, error) {
	if err := sendARP.Find(); err != nil {
		return nil, err
	}
	var buffer [8]byte
	size := uint32(len(buffer))
	router, source := binary.NativeEndian.Uint32(attachment.Router.AsSlice()), binary.NativeEndian.Uint32(attachment.Address.AsSlice())
	if code, _, _ := sendARP.Call(uintptr(router), uintptr(source), uintptr(unsafe.Pointer(&buffer)), uintptr(unsafe.Pointer(&size))); code != 0 {
		return nil, windows.Errno(code)
	}
	return buffer[:min(int(size), len(buffer))], nil
}

// bindToInterface returns nil, because Windows sends by the interface that has the source address.
func bindToInterface(int) func(_, _ string, conn syscall.RawConn) error { return nil }
