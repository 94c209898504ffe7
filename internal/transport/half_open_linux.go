package transport

import (
	"context"
	"encoding/binary"
	"net"
	"net/netip"
	"os"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"pollen/internal/platform/host"
	"pollen/internal/platform/wait"
)

const (
	// halfOpenInterval is under the second after which the kernel first repeats a SYN-ACK. A dump visits every socket of
	// the machine, so the interval grows, up to maxHalfOpenInterval, until dumps take 1/dumpTimeDivisor of the time.
	halfOpenInterval    = 500 * time.Millisecond
	maxHalfOpenInterval = time.Second
	dumpTimeDivisor     = 20
	// synAckBytes has the Ethernet, IPv6 and TCP headers, with the options of a SYN-ACK.
	synAckBytes = 14 + 40 + 40
)

// diagSocketID, diagRequest and diagMessage are inet_diag_sockid, inet_diag_req_v2 and the start of inet_diag_msg in sock_diag(7).
type (
	diagSocketID struct {
		SourcePort, DestinationPort [2]byte
		Source, Destination         [16]byte
		Interface                   uint32
		Cookie                      [2]uint32
	}
	diagRequest struct {
		Header                          unix.NlMsghdr
		Family, Protocol, Extensions, _ uint8
		States                          uint32
		ID                              diagSocketID
	}
	diagMessage struct {
		Family, State, Timer, RetransmissionCount uint8
		ID                                        diagSocketID
	}
)

// chargeHalfOpenRequests charges, until ctx is done, the SYN-ACKs of listener that no connection pays for: those that the
// kernel repeats for lack of an answer, and the SYN cookies that it sends once its queue of requests is full.
func chargeHalfOpenRequests(ctx context.Context, listener *net.TCPListener, meter BacklogMeter) {
	chargeListedRequests(ctx, listener, meter, readSynCounters, listHalfOpenRequests)
}

// chargeListedRequests is chargeHalfOpenRequests with its two readings of the kernel as parameters.
func chargeListedRequests(ctx context.Context, listener *net.TCPListener, meter BacklogMeter, readCounters func() synCounters, listRequests func(netip.AddrPort) []diagMessage) {
	var chargedCounts map[diagSocketID]int
	address, counters, wasFull := host.ConvertAddress(listener.Addr()), readCounters(), false
	for interval := halfOpenInterval; wait.Sleep(ctx, interval); {
		previous := counters
		if counters = readCounters(); counters.isKnown && counters == previous { // A dump would find nothing to charge.
			continue
		}
		start := time.Now()
		requests, counts, segmentCount := listRequests(address), map[diagSocketID]int{}, 0
		interval = min(max(dumpTimeDivisor*time.Since(start), halfOpenInterval), maxHalfOpenInterval)
		for _, request := range requests {
			if request.RetransmissionCount > 0 { // Otherwise it is likely to become a connection.
				counts[request.ID] = 1 + int(request.RetransmissionCount)
				segmentCount += max(counts[request.ID]-chargedCounts[request.ID], 0)
			}
		}
		// The count of cookies is that of the network namespace. For a listener, tcpi_sacked is the length of its queues.
		isFull := len(requests) > 0 && 2*len(requests) >= int(readTCPInfo(listener).Sacked)
		if isFull || wasFull {
			segmentCount += int(max(counters.cookieCount-previous.cookieCount, 0))
		}
		if chargedCounts, wasFull = counts, isFull; segmentCount > 0 {
			meter.ChargeBytes(segmentCount * synAckBytes)
		}
	}
}

// listHalfOpenRequests returns the requests at address that are in SYN_RECV. It returns none where the process may not use sock_diag.
func listHalfOpenRequests(address netip.AddrPort) (requests []diagMessage) {
	descriptor, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, unix.NETLINK_SOCK_DIAG)
	if err != nil {
		return nil
	}
	defer unix.Close(descriptor)
	for _, family := range []uint8{unix.AF_INET, unix.AF_INET6} { // An IPv6 listener has requests of both.
		query := diagRequest{Family: family, Protocol: unix.IPPROTO_TCP, States: 1 << unix.BPF_TCP_SYN_RECV}
		query.Header = unix.NlMsghdr{Len: uint32(binary.Size(query)), Type: unix.SOCK_DIAG_BY_FAMILY, Flags: unix.NLM_F_REQUEST | unix.NLM_F_DUMP}
		binary.BigEndian.PutUint16(query.ID.SourcePort[:], address.Port())
		encoded, _ := binary.Append(nil, binary.NativeEndian, query) // Its size is fixed.
		if _, err := unix.Write(descriptor, encoded); err == nil {
			requests = append(requests, receiveDiagMessages(descriptor)...)
		}
	}
	return slices.DeleteFunc(requests, func(request diagMessage) bool {
		source := netip.AddrFrom16(request.ID.Source).Unmap()
		if request.Family == unix.AF_INET {
			source = netip.AddrFrom4([4]byte(request.ID.Source[:]))
		}
		return request.ID.SourcePort != [2]byte(binary.BigEndian.AppendUint16(nil, address.Port())) || !address.Addr().IsUnspecified() && source != address.Addr().WithZone("")
	})
}

// receiveDiagMessages reads one dump, up to its end or an error.
func receiveDiagMessages(descriptor int) (messages []diagMessage) {
	for buffer := make([]byte, 32<<10); ; { // netlink(7) recommends this size.
		size, err := unix.Read(descriptor, buffer)
		if err != nil {
			return messages
		}
		parts, _ := syscall.ParseNetlinkMessage(buffer[:size]) // The kernel wrote them.
		for _, part := range parts {
			var message diagMessage
			if _, err := binary.Decode(part.Data, binary.NativeEndian, &message); err != nil || part.Header.Type != unix.SOCK_DIAG_BY_FAMILY {
				return messages
			}
			messages = append(messages, message)
		}
	}
}

// synCounters are the network namespace's counts of SYN cookies, and of repeated SYNs and SYN-ACKs.
type synCounters struct {
	cookieCount, retransmissionCount int64
	isKnown                          bool
}

// readSynCounters returns the zero value if a count is unreadable. The file has pairs of lines, with names and with values.
func readSynCounters() (counters synCounters) {
	text, _ := os.ReadFile("/proc/self/net/netstat")
	firstLine, rest, _ := strings.Cut(string(text), "\n")
	names, values := strings.Fields(firstLine), strings.Fields(rest)
	for name, count := range map[string]*int64{"SyncookiesSent": &counters.cookieCount, "TCPSynRetrans": &counters.retransmissionCount} {
		index := slices.Index(names, name)
		if index < 0 || index >= len(values) {
			return synCounters{}
		}
		*count, _ = strconv.ParseInt(values[index], 10, 64)
	}
	counters.isKnown = true
	return counters
}
