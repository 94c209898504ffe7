package transport

import (
	"context"
	"errors"
	"fmt"
	"math"
	"net/netip"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"pollen/internal/protocol/identity"
)

// A port search connects a member behind a symmetric NAT, the dialer, to one whose
// NAT filters by port, the prober. In each round the dialer sends from more sockets,
// and the prober sends to more ports of the dialer's NAT. A datagram passes once the
// two sets of ports intersect, which takes about 64,512 pairs of socket and probe.
// journal/port-search.md has the measurements behind these values.
const (
	searchRoundInterval = 50 * time.Millisecond
	// searchRoundCount rounds succeed in 99% of searches.
	searchRoundCount = 24
	// The dialer takes the smaller share, because it searches for nearly every partner.
	socketsPerRound = 16
	probesPerRound  = 32
	// With a predicted port, predictedRoundCount rounds that probe the ports above it come first.
	predictedRoundCount      = 4
	socketsPerPredictedRound = 2
	// maxEntriesPerRound bounds the peak rate of a member's concurrent searches.
	maxEntriesPerRound = 64
	// The sockets of all searches take at most one in searchDescriptorDivisor of the process's descriptors.
	searchDescriptorDivisor = 4
	// searchQueueTimeout leaves a search that had to wait enough of its caller's timeout.
	searchQueueTimeout = 2500 * time.Millisecond
	// Each socket and probe creates an entry in the sender's router. One that keeps them for
	// 30 s, as Linux does, holds at most 3,008. At 120 s the sustained rate keeps 3,840.
	searchEntryBurst       = 2048
	searchEntriesPerSecond = 32
	// These replace them once the table has been full. They fit 1,024 entries that are kept for 30 s.
	reducedEntryBurst       = 512
	reducedEntriesPerSecond = 8
	// firstMappedPort is the lowest port that a NAT assigns to an unprivileged socket.
	firstMappedPort = 1024
	// searchDialName is the TLS server name of a connection that SearchAndDial dials.
	searchDialName = "search"
)

var errSearchLimit = errors.New("reached the limit of port searches")

// searchLimits bounds the port searches of one endpoint.
type searchLimits struct {
	dialSlots, probeSlots semaphore
	entries               *rate.Limiter
	socketsPerSearch      int
}

func newSearchLimits(descriptorLimit int) searchLimits {
	socketCount := descriptorLimit / searchDescriptorDivisor
	dialCount := max(1, min(socketCount/(socketsPerRound*searchRoundCount), maxEntriesPerRound/socketsPerRound))
	return searchLimits{
		dialSlots: make(semaphore, dialCount), probeSlots: make(semaphore, maxEntriesPerRound/probesPerRound),
		entries: rate.NewLimiter(searchEntriesPerSecond, searchEntryBurst), socketsPerSearch: socketCount / dialCount,
	}
}

// HasSearchedConn reports whether a connection to member took a port search.
func (e *Endpoint) HasSearchedConn(member identity.MemberID) bool {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return slices.ContainsFunc(e.connsByMember[member], func(conn *Conn) bool { return conn.serverName == searchDialName })
}

// CanSearchPorts reports whether the budget of router entries covers a typical call of SearchAndDial.
func (e *Endpoint) CanSearchPorts() bool { return e.hasSearchBudget(socketsPerRound) }

func (e *Endpoint) hasSearchBudget(entriesPerRound int) bool {
	return e.searchLimits.entries.Tokens() >= float64(entriesPerRound*searchRoundCount/2)
}

// AnswerSearch is the prober's side of a port search. target must have the IP address
// that a coordinator observed for member, and its predicted port or 0. respond is called
// once, before any probe. The connection comes out of Accept. ctx should have a deadline.
func (e *Endpoint) AnswerSearch(ctx context.Context, member identity.MemberID, target netip.AddrPort, respond func(isAccepted bool)) error {
	if e.startQUIC() != nil || !e.hasSearchBudget(probesPerRound) || !e.searchLimits.probeSlots.tryAcquire() {
		respond(false)
		return errSearchLimit
	}
	releaseSlot := sync.OnceFunc(e.searchLimits.probeSlots.release)
	defer releaseSlot()
	punch := e.expectPunch(member, []netip.AddrPort{target})
	defer punch.stop()
	respond(true)
	nextPort := e.newPortSequence(target.Port())
	source, err := runSearchRounds(ctx, e, punch.opened, listRoundSizes(target.Port(), probesPerRound, probesPerRound), func() error {
		if len(punch.arrived) > 0 {
			return ErrAlreadyConnected // The dialer's last kindOpen was lost.
		}
		e.sendDatagram(punch.readyID, netip.AddrPortFrom(target.Addr(), nextPort()))
		return nil
	})
	releaseSlot()
	if len(punch.arrived) > 0 {
		return nil
	}
	if err == nil {
		err = checkPunchSource(source, punch.targets)
	}
	if err != nil {
		return fmt.Errorf("probe the ports of %s: %w", target.Addr(), err)
	}
	punch.targets = []netip.AddrPort{source}
	return e.inviteHandshake(ctx, punch)
}

// newPortSequence returns a generator of the ports above predictedPort, unless that is 0, and then of random ports.
func (e *Endpoint) newPortSequence(predictedPort uint16) func() uint16 {
	random, port := e.config.Host.NewRandom(), int(predictedPort)
	return func() uint16 {
		port++
		if predictedPort >= firstMappedPort && port <= min(int(predictedPort)+predictedRoundCount*probesPerRound, math.MaxUint16) {
			return uint16(port)
		}
		return uint16(firstMappedPort + random.IntN(math.MaxUint16+1-firstMappedPort))
	}
}

// listRoundSizes returns the number of router entries that one side creates in each round.
func listRoundSizes(predictedPort uint16, predictedSize, randomSize int) (sizes []int) {
	for round := range predictedRoundCount + searchRoundCount {
		if round >= predictedRoundCount {
			sizes = append(sizes, randomSize)
		} else if predictedPort != 0 {
			sizes = append(sizes, predictedSize)
		}
	}
	return sizes
}

// runSearchRounds calls createEntry, within the endpoint's budget, until hits has a value.
func runSearchRounds[V any](ctx context.Context, e *Endpoint, hits <-chan V, roundSizes []int, createEntry func() error) (hit V, err error) {
	for round, size := range roundSizes {
		if !e.searchLimits.entries.AllowN(time.Now(), size) {
			size = 0 // The other side can still hit the existing entries.
		}
		for range size {
			if err := createEntry(); err != nil {
				return hit, err
			}
		}
		timeout := searchRoundInterval
		if round == len(roundSizes)-1 {
			timeout = unlikelyAnswerTimeout
		}
		select {
		case hit = <-hits:
			return hit, nil
		case <-ctx.Done():
			return hit, ctx.Err()
		case <-time.After(timeout):
		}
	}
	e.startTask(e.checkRouterTable)
	return hit, fmt.Errorf("no common port after %d rounds", len(roundSizes))
}

// checkRouterTable reduces the budget of entries if no server answers a new flow. A full
// table harms every program of the household, so the reduction lasts as long as the endpoint.
func (e *Endpoint) checkRouterTable() {
	observers := e.location.Load().observers
	isAnswering := func(observer netip.AddrPort) bool {
		ctx, cancel := context.WithTimeout(e.ctx, observationTimeout)
		defer cancel()
		return e.observeNewFlow(ctx, observer).IsValid()
	}
	if len(observers) > 0 && !slices.ContainsFunc(observers, isAnswering) {
		entries := e.searchLimits.entries
		entries.SetLimit(reducedEntriesPerSecond)
		entries.SetBurst(reducedEntryBurst)
		entries.AllowN(time.Now(), int(entries.Tokens()))
	}
}
