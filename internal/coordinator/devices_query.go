package coordinator

import (
	"fmt"
	"hash/crc32"
	"slices"
	"time"

	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/wire"
)

// deviceQuery is a read of one member's record from other coordinators. deviceTable.mutex guards it.
type deviceQuery struct {
	member identity.MemberID
	// answered is closed once every link that was asked has answered or ended.
	answered     chan struct{}
	pendingCount int
	responders   []string // addresses
}

// recordOutcome does nothing on a nil query.
func (q *deviceQuery) recordOutcome(address string, hasAnswered bool) {
	if q == nil {
		return
	}
	if hasAnswered {
		q.responders = append(q.responders, address)
	}
	if q.pendingCount--; q.pendingCount == 0 {
		close(q.answered)
	}
}

// computeRecordChecksum covers the fields by which records merge.
func computeRecordChecksum(record wire.DeviceRecord) uint32 {
	return crc32.ChecksumIEEE(fmt.Append(nil, record.Generation, record.PositionGeneration, record.Position.Sequence, record.IsFinal, record.HasExited))
}

func (t *deviceTable) restartLinkTimeout() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.placement.start = time.Now()
}

// awaitLinks returns a nil channel once every listed coordinator has a link, or deadline has passed. Otherwise the channel signals a new link.
func (t *deviceTable) awaitLinks() (changed <-chan struct{}, deadline time.Time) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	linked, deadline := t.placement.own, t.placement.start.Add(linkTimeout)
	if !time.Now().Before(deadline) {
		return nil, deadline
	}
	for _, link := range t.listLinksLocked() {
		linked |= link.peer
	}
	if linked == t.placement.listAll() {
		return nil, deadline
	}
	return t.linksChanged.Changed(), deadline
}

func (t *deviceTable) isSyncedLocked(link *deviceLink) bool {
	return link.syncedList == t.placement.checksum
}

// mayHoldUnsentRecordsLocked is also true for a coordinator that has been removed from the list.
func (t *deviceTable) mayHoldUnsentRecordsLocked(link *deviceLink) bool {
	return (link.peer != 0 || link.hasSentPage) && !t.isSyncedLocked(link)
}

// isCaughtUpLocked reports whether every other coordinator has sent its records and sends its changes.
func (t *deviceTable) isCaughtUpLocked() bool {
	linked := t.placement.own
	for reader := range t.readers {
		if reader.link == nil {
			continue
		}
		if t.mayHoldUnsentRecordsLocked(reader.link) {
			return false
		}
		linked |= reader.link.peer
	}
	return linked == t.placement.listAll()
}

func (t *deviceTable) isAuthoritative(member identity.MemberID) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.findReplicasLocked(member)&t.placement.own != 0 && t.isCaughtUpLocked()
}

// startQuery asks the linked replicas of member, and every coordinator that may have its record from another list.
func (t *deviceTable) startQuery(member identity.MemberID) *deviceQuery {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	query, replicas := &deviceQuery{member: member, answered: make(chan struct{})}, t.findReplicasLocked(member)
	for _, link := range t.listLinksLocked() {
		if isReplica := replicas&link.peer != 0; isReplica && replicas&t.placement.own == 0 {
			t.addQueryLocked(link, member, wire.SubscribeDevice, query)
		} else if isReplica || t.mayHoldUnsentRecordsLocked(link) {
			t.addQueryLocked(link, member, wire.QueryDevice, query)
		}
	}
	if query.pendingCount == 0 {
		close(query.answered)
	}
	return query
}

// addQueryLocked takes a nil query if nobody waits for the answer.
func (t *deviceTable) addQueryLocked(link *deviceLink, member identity.MemberID, kind wire.DeviceRequestKind, query *deviceQuery) {
	if query != nil {
		query.pendingCount++
	}
	link.requests = append(link.requests, wire.DeviceRequest{Member: member, Kind: kind, Checksum: computeRecordChecksum(t.entries[member].record)})
	link.unanswered = append(link.unanswered, query)
	link.isUrgent.Notify()
}

func (t *deviceTable) recordAnswers(reader *deviceReader, answerCount int) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	link := reader.link
	if answerCount < 0 || answerCount > len(link.unanswered) {
		return fmt.Errorf("%w: %d answers to %d device queries", wire.ErrMalformed, answerCount, len(link.unanswered))
	}
	for _, query := range takePrefix(&link.unanswered, answerCount) {
		query.recordOutcome(link.address, true)
	}
	return nil
}

// isRecordUnknown reports whether a replica may have had a newer record before this coordinator or a responder of query, which may be nil,
// started. A replica that has started may have an old or empty disk, so its answer covers only the replicas that have since sent it their records.
func (t *deviceTable) isRecordUnknown(query *deviceQuery) bool {
	if query == nil {
		return false
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	replicas, heard := t.findReplicasLocked(query.member), t.listRespondersLocked(query)
	if replicas&t.placement.own != 0 {
		heard |= t.synced
	}
	for _, link := range t.listLinksLocked() {
		if replicas&link.peer != 0 && t.isSyncedLocked(link) && slices.Contains(query.responders, link.address) {
			heard |= link.peerSynced
		}
	}
	return replicas&^heard != 0
}

// hasAllEvidence reports whether every replica has answered query, which may be nil, and no coordinator is cut off.
func (t *deviceTable) hasAllEvidence(query *deviceQuery) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return query != nil && t.findReplicasLocked(query.member)&^t.listRespondersLocked(query) == 0 && t.isCaughtUpLocked()
}

// listRespondersLocked includes this coordinator.
func (t *deviceTable) listRespondersLocked(query *deviceQuery) coordinatorSet {
	responders := t.placement.own
	for _, address := range query.responders {
		responders |= t.placement.findCoordinator(address)
	}
	return responders
}
