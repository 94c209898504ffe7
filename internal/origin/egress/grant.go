package egress

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/wire"
	"pollen/internal/transport"
)

const (
	// A lease grows to its full size over the first rampRequestCount requests of an account,
	// so that a server that loses its disk at every start forfeits little.
	rampRequestCount = 16
	minLeaseBytes    = 4 * minUsableBytes
)

// ServeLeases answers message and the further requests on conn, until the other server closes it.
func (a *Account) ServeLeases(conn *transport.Conn, message wire.Message) error {
	for role := conn.Remote().Role; ; {
		request, isRequest := message.(*wire.LeaseRequest)
		if !isRequest || role != identity.RoleOrigin && role != identity.RoleCoordinator {
			return fmt.Errorf("%w: %T from role %v is no server's lease request", wire.ErrMalformed, message, role)
		}
		response, err := a.grantLease(request)
		if err != nil {
			return err
		}
		if err := conn.Send(response); err != nil {
			return err
		}
		if message, err = conn.Receive(); err != nil {
			return err
		}
	}
}

func (a *Account) grantLease(request *wire.LeaseRequest) (*wire.LeaseResponse, error) {
	if err := request.Validate(); err != nil {
		return nil, err
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.reserveLocked() // A reservation under an earlier total may cover all of this one.
	defer a.reserveLocked()
	current := a.followCatalogLocked()
	previous := a.state.Granted[request.Account]
	switch {
	case !a.isFirstOrigin() || request.Account == a.state.ID || request.Total != a.state.ID || request.Total != getTotalID(current),
		request.Offset != current.EgressStart.ComputeOffset():
		return &wire.LeaseResponse{HasOtherTotal: true}, nil
	case request.GrantedSequence > previous.Sequence:
		a.resetLocked(newState(fmt.Errorf("the stored count of %d bytes was older than another server's lease", a.state.Count)))
		return &wire.LeaseResponse{HasOtherTotal: true}, nil
	case request.Sequence <= previous.Sequence:
		return &wire.LeaseResponse{IsRepeated: true}, nil
	}
	a.dropAssumedLeasesLocked(request)
	for id, sentBytes := range request.OtherSentBytes {
		a.raiseOtherCountLocked(id, sentBytes)
	}
	limit := min(current.EgressLimit, request.Limit)
	sentBytes, leasedBytes := a.sumGrantedLocked()
	ownBytes := max(a.state.Count, a.countSentLocked()) + a.computeClosingBytes(current, a.config.Limiter.CountUnacknowledgedBytes())
	availableBytes := max(computeUsableBytes(limit)-current.EgressStart.ComputeOffset()-ownBytes-sentBytes-leasedBytes+previous.Ceiling-request.SentBytes, 0)
	var size int64
	if request.Fraction > 0 {
		size = computeLeaseSize(request.Fraction*min(float64(request.Sequence)/rampRequestCount, 1), availableBytes)
	}
	// The server may reach request.Ceiling before the response arrives.
	ceiling := request.SentBytes + size
	a.setGrantedLocked(request.Account, lease{Sequence: request.Sequence, Ceiling: max(ceiling, request.Ceiling), SentBytes: request.SentBytes})
	if err := a.storeLocked(); err != nil {
		return nil, err
	}
	return &wire.LeaseResponse{Ceiling: ceiling, Limit: limit, UnleasedBytes: availableBytes - size}, nil
}

func computeLeaseSize(fraction float64, availableBytes int64) int64 {
	return min(max(int64(fraction*float64(availableBytes)), minLeaseBytes), availableBytes)
}

// dropAssumedLeasesLocked ends the leases that were counted for the sender of request until it states its own.
func (a *Account) dropAssumedLeasesLocked(request *wire.LeaseRequest) {
	delete(a.state.Granted, request.ConvertedAddress)
	for _, checksum := range request.AddressChecksums {
		delete(a.state.UnknownLeases, checksum)
	}
}

// RecordOtherCount takes the count that the server with the account id has reported. While no total is signed,
// every origin keeps it, because any may be the first when a total is signed, which must know the count of a server that is off by then.
func (a *Account) RecordOtherCount(id string, sentBytes int64) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.config.Catalogs.Current().EgressLimit == 0 {
		a.raiseOtherCountLocked(id, sentBytes)
		status := *a.status.Load()
		status.RecordedCounts = a.listRecordedCountsLocked(a.config.Catalogs.Current())
		a.status.Store(&status)
	}
}

// listRecordedCountsLocked returns the highest counts from RecordOtherCount, for a first origin that has never
// polled those servers. It returns none that belong to another total than that of current.
func (a *Account) listRecordedCountsLocked(current *catalog.Catalog) map[string]int64 {
	if len(a.state.Granted) == 0 || a.state.TotalID != "" && (a.state.TotalID != getTotalID(current) || a.state.TotalID == a.state.ID) {
		return nil
	}
	ids := slices.SortedFunc(maps.Keys(a.state.Granted), func(left, right string) int {
		return cmp.Or(cmp.Compare(a.state.Granted[right].SentBytes, a.state.Granted[left].SentBytes), cmp.Compare(left, right))
	})
	counts := map[string]int64{}
	for _, id := range ids[:min(len(ids), wire.MaxOtherAccountCount)] {
		counts[id] = a.state.Granted[id].SentBytes
	}
	return counts
}

func (a *Account) raiseOtherCountLocked(id string, sentBytes int64) {
	if id == "" || id == a.state.ID || id == a.state.MergedID {
		return
	}
	granted := a.state.Granted[id]
	granted.SentBytes, granted.Ceiling = max(granted.SentBytes, sentBytes), max(granted.Ceiling, sentBytes)
	a.setGrantedLocked(id, granted)
}

func (a *Account) setGrantedLocked(key string, granted lease) {
	if a.state.Granted == nil {
		a.state.Granted = map[string]lease{}
	}
	a.state.Granted[key] = granted
}

// sumGrantedLocked returns what the other servers have reported as sent, and how much more they may send.
func (a *Account) sumGrantedLocked() (sentBytes, leasedBytes int64) {
	for _, granted := range a.state.Granted {
		sentBytes += granted.SentBytes
		leasedBytes += granted.Ceiling - granted.SentBytes
	}
	for _, byteCount := range a.state.UnknownLeases {
		leasedBytes += byteCount
	}
	return sentBytes, leasedBytes
}
