package transport

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"net/netip"

	"golang.org/x/sys/unix"
)

const (
	// networkHeaderOffset is SKF_NET_OFF of linux/filter.h. The source address is at the other offsets from it.
	networkHeaderOffset = 1<<32 - 0x100000
	ipv4SourceOffset    = 12
	ipv6SourceOffset    = 8
)

// steerSources has the kernel pass connections from sources to the second listener of the port of first, and all others to first.
// See SO_ATTACH_REUSEPORT_CBPF in socket(7).
func steerSources(first *net.TCPListener, sources []netip.Addr) error {
	raw, err := first.SyscallConn()
	if err != nil {
		return err
	}
	var attachErr error
	program := buildSteeringProgram(sources)
	err = raw.Control(func(descriptor uintptr) {
		attachErr = unix.SetsockoptSockFprog(int(descriptor), unix.SOL_SOCKET, unix.SO_ATTACH_REUSEPORT_CBPF, &unix.SockFprog{Len: uint16(len(program)), Filter: &program[0]})
	})
	if err = errors.Join(err, attachErr); err != nil {
		return fmt.Errorf("attach the filter for %d servers: %w", len(sources), err)
	}
	return nil
}

// buildSteeringProgram returns a program whose result is 1 for a packet from sources, and otherwise 0.
// It compares the exclusive or of an address's words, so that each source takes two instructions.
func buildSteeringProgram(sources []netip.Addr) []unix.SockFilter {
	loadWord := func(offset uint32) unix.SockFilter {
		return unix.SockFilter{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS, K: networkHeaderOffset + offset}
	}
	ipv6 := []unix.SockFilter{loadWord(ipv6SourceOffset)}
	for offset := uint32(4); offset < net.IPv6len; offset += 4 {
		ipv6 = append(ipv6, unix.SockFilter{Code: unix.BPF_MISC | unix.BPF_TAX}, loadWord(ipv6SourceOffset+offset), unix.SockFilter{Code: unix.BPF_ALU | unix.BPF_XOR | unix.BPF_X})
	}
	program := append([]unix.SockFilter{
		loadWord(0),
		{Code: unix.BPF_ALU | unix.BPF_RSH | unix.BPF_K, K: 28}, // the IP version
		{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: 4, Jf: 2},
		loadWord(ipv4SourceOffset),
		{Code: unix.BPF_JMP | unix.BPF_JA, K: uint32(len(ipv6))},
	}, ipv6...)
	for _, source := range sources {
		var folded uint32
		for words := source.Unmap().AsSlice(); len(words) > 0; words = words[4:] {
			folded ^= binary.BigEndian.Uint32(words)
		}
		program = append(program, unix.SockFilter{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: folded, Jf: 1}, unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K, K: 1})
	}
	return append(program, unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K})
}
