package nat

import (
	"cmp"
	"context"
	"math"
	"math/rand/v2"
	"net/netip"
	"slices"

	"pollen/internal/platform/wait"
)

const (
	// portSampleCount new sockets reveal a NAT's range. Their span covers 78% of it on average.
	portSampleCount = 8
	// maxSequentialSpan is the largest span of the samples at which a NAT counts as sequential.
	maxSequentialSpan = 4 * portSampleCount
	// A search is sized for at least minPortCount ports. That allows for samples that lie close
	// by chance, and for the ports that a sequential NAT gives other programs after a prediction.
	minPortCount = 1024
	maxPortCount = math.MaxUint16 + 1 - firstMappedPort
	// pairsPerPort pairs of socket and probe for each port of the range succeed in 99% of searches.
	pairsPerPort = 4.6
)

// portAllocation is how a symmetric NAT selects external ports. The zero value is a random
// one of all unprivileged ports.
type portAllocation struct {
	isSequential bool
	// firstPort is the lowest sample, and portCount estimates the size of the range. A
	// carrier may give each subscriber a block of a few hundred ports (RFC 7422).
	firstPort uint16
	portCount int
}

// estimateAllocation takes the external ports of sockets that were opened together.
func estimateAllocation(ports []uint16) portAllocation {
	if len(ports) < portSampleCount/2 {
		return portAllocation{}
	}
	firstPort := slices.Min(ports)
	span := int(slices.Max(ports)-firstPort) + 1
	return portAllocation{span <= maxSequentialSpan, firstPort, span * (len(ports) + 1) / (len(ports) - 1)}
}

// countSearchEntries returns the number of sockets, and of probes, in a whole search.
func (a portAllocation) countSearchEntries() int {
	return int(math.Ceil(math.Sqrt(pairsPerPort * float64(min(max(cmp.Or(a.portCount, maxPortCount), minPortCount), maxPortCount)))))
}

// predictPorts returns the ports to probe. With random allocation, consecutive ports
// of the NAT's range are as likely to be hit as any others.
func (t *Traversal) predictPorts(ctx context.Context, current *location) PortRange {
	allocation := current.allocation
	if allocation.portCount == 0 { // The discovery had no free entries for samples.
		allocation = estimateAllocation(t.samplePorts(ctx, current.observers, portSampleCount))
	} else if allocation.isSequential {
		for _, port := range t.samplePorts(ctx, current.observers, 1) {
			allocation.firstPort = port + 1
		}
	}
	// Without samples, the port of the listening socket still shows where the range is.
	return PortRange{cmp.Or(allocation.firstPort, current.route.UDP.Port()), uint16(allocation.countSearchEntries())}
}

// samplePorts returns the external ports of up to socketCount new sockets, from the first of observers that answers.
func (t *Traversal) samplePorts(ctx context.Context, observers []netip.AddrPort, socketCount int) (ports []uint16) {
	for index := 0; index < len(observers) && len(ports) == 0; index++ {
		ports = t.observeNewSockets(ctx, observers[index], socketCount)
	}
	return ports
}

func (t *Traversal) observeNewSockets(ctx context.Context, observer netip.AddrPort, socketCount int) (ports []uint16) {
	ctx, cancel := context.WithTimeout(ctx, unlikelyAnswerTimeout)
	defer cancel()
	key := rand.Uint64()
	group := t.newSocketGroup(observer, datagramID{kindObserve, key}, datagramID{kindObserved, key})
	defer group.closeExcept(nil)
	for range socketCount {
		_ = group.addSocket() // Fewer samples give a coarser estimate.
	}
	for range group.sockets {
		hit, err := wait.RepeatUntilDelivery(ctx, group.hits, group.repeatRequests)
		if err != nil {
			break
		}
		ports = append(ports, hit.observed.Port())
	}
	return ports
}
