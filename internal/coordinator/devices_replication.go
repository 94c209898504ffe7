package coordinator

import (
	"slices"

	"pollen/internal/platform/wait"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/wire"
)

// The coordinator at which a record changes sends it to the replicas. One that has a member's session and is
// no replica subscribes to the record there, and deletes its copy once the session has ended and all have confirmed it.
// A new link or list first copies every record that the other side keeps.

// backlogPageSize keeps a copy of many records from delaying the link's other messages.
const backlogPageSize = 128

// deviceLink is the state of replication with one other coordinator. deviceTable.mutex guards it.
type deviceLink struct {
	address string
	peer    coordinatorSet
	// isUrgent has the sender take the pending queries or answers.
	isUrgent wait.Signal

	// backlog has records that the other side may lack, and releasable the members whose records it must confirm afterwards.
	backlog    []wire.DeviceRecord
	releasable []identity.MemberID
	// owesSyncedList is set until the backlog of the current placement has been taken.
	owesSyncedList bool
	requests       []wire.DeviceRequest
	answerCount    int

	// syncedList is the last wire.DevicePage.SyncedList received. hasSentPage tells a coordinator from a mere observer.
	syncedList   uint32
	hasSentPage  bool
	isSubscribed map[identity.MemberID]bool
	// peerSynced is the last wire.DevicePage.SyncedCoordinators received under syncedList.
	peerSynced coordinatorSet
	// unanswered has the sent queries, oldest first. An element is nil if nobody waits for the answer.
	unanswered []*deviceQuery
}

// needsChange reports whether the other side must get a change to the record of member.
func (l *deviceLink) needsChange(member identity.MemberID, replicas coordinatorSet, hasOriginatedHere bool) bool {
	return l.isSubscribed[member] || hasOriginatedHere && replicas&l.peer != 0
}

// addToBacklog omits the Takeover, which would outlast takeoverLifetime.
func (l *deviceLink) addToBacklog(record wire.DeviceRecord) {
	record.Takeover = wire.Takeover{}
	l.backlog = append(l.backlog, record)
}

// setCoordinators applies the catalog's list. It precedes every other use of the table.
func (t *deviceTable) setCoordinators(addresses []string, ownAddress string) {
	next := newPlacement(addresses, ownAddress)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if slices.Equal(next.addresses, t.placement.addresses) {
		return
	}
	t.placement, t.synced = next, 0
	for member, entry := range t.entries {
		entry.replicas, entry.released = next.findReplicas(member), 0
		t.entries[member] = entry
	}
	for reader := range t.readers {
		if reader.link != nil {
			t.startSyncLocked(reader.link)
		}
	}
}

// addLink must precede the link's first received page. The other side's records can replace
// a position that proves a member's loss, so this side's are copied first.
func (t *deviceTable) addLink(address string) *deviceReader {
	reader := newDeviceReader(&deviceLink{address: address, isUrgent: wait.NewSignal(), isSubscribed: map[identity.MemberID]bool{}})
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.readers[reader] = struct{}{}
	t.startSyncLocked(reader.link)
	return reader
}

func (t *deviceTable) startSyncLocked(link *deviceLink) {
	link.peer, link.backlog, link.releasable, link.owesSyncedList = t.placement.findCoordinator(link.address), nil, nil, true
	if t.isSyncedLocked(link) {
		t.synced |= link.peer
	}
	for member, entry := range t.entries {
		if entry.replicas&link.peer == 0 {
			continue
		}
		if link.addToBacklog(entry.record); entry.replicas&t.placement.own == 0 {
			link.releasable = append(link.releasable, member)
		}
	}
	for member := range t.pinCounts {
		if replicas := t.findReplicasLocked(member); replicas&t.placement.own == 0 && replicas&link.peer != 0 {
			t.addQueryLocked(link, member, wire.SubscribeDevice, nil)
		}
	}
	link.isUrgent.Notify()
	t.linksChanged.Notify()
}

// removeLink sends what arrived over the link on to the other replicas, which the other side may not have reached.
func (t *deviceTable) removeLink(removed *deviceReader) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	delete(t.readers, removed)
	for _, query := range removed.link.unanswered {
		query.recordOutcome(removed.link.address, false)
	}
	links := t.listLinksLocked()
	for member, entry := range t.entries {
		if entry.source != removed {
			continue
		}
		entry.source = nil
		t.entries[member] = entry
		for _, link := range links {
			if entry.replicas&link.peer != 0 {
				link.addToBacklog(entry.record)
			}
		}
	}
}

func (t *deviceTable) listLinksLocked() (links []*deviceLink) {
	for reader := range t.readers {
		if reader.link != nil {
			links = append(links, reader.link)
		}
	}
	return links
}

func (t *deviceTable) findReplicasLocked(member identity.MemberID) coordinatorSet {
	if entry, exists := t.entries[member]; exists {
		return entry.replicas
	}
	return t.placement.findReplicas(member)
}

// pinRecord keeps the record of member in the table until unpinRecord.
func (t *deviceTable) pinRecord(member identity.MemberID) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.pinCounts[member]++
}

func (t *deviceTable) unpinRecord(member identity.MemberID) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.pinCounts[member]--; t.pinCounts[member] > 0 {
		return
	}
	delete(t.pinCounts, member)
	if replicas := t.findReplicasLocked(member); replicas&t.placement.own == 0 {
		for _, link := range t.listLinksLocked() {
			if replicas&link.peer != 0 {
				link.releasable = append(link.releasable, member)
			}
		}
	}
}

// takePages returns what the link of reader must send now, and whether more can follow at once.
func (t *deviceTable) takePages(reader *deviceReader, includeAdvanced bool) (pages []*wire.DevicePage, hasBacklog bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	link := reader.link
	// Only under the same list do both sides agree on who must keep a record.
	mayRelease := len(link.backlog) == 0 && t.isSyncedLocked(link)
	if mayRelease {
		t.requestReleasesLocked(reader)
	}
	records := append(t.takeRecordsLocked(reader, includeAdvanced), takePrefix(&link.backlog, backlogPageSize)...)
	records = slices.DeleteFunc(records, func(record wire.DeviceRecord) bool { return record == wire.DeviceRecord{Member: record.Member} })
	last := &wire.DevicePage{}
	for len(records)+len(link.requests) > 0 {
		last = &wire.DevicePage{Records: takePrefix(&records, wire.MaxDevicePageSize)}
		if len(records) == 0 {
			last.Requests = takePrefix(&link.requests, wire.MaxDevicePageSize-len(last.Records))
		}
		pages = append(pages, last)
	}
	if link.owesSyncedList && len(link.backlog) == 0 {
		last.SyncedList, link.owesSyncedList = t.placement.checksum, false
	}
	if last.AnswerCount, link.answerCount = link.answerCount, 0; len(pages) == 0 && (last.SyncedList != 0 || last.AnswerCount > 0) {
		pages = append(pages, last)
	}
	if last.AnswerCount > 0 && !link.owesSyncedList {
		last.SyncedCoordinators = uint64(t.synced)
	}
	return pages, len(link.backlog) > 0 || mayRelease && len(link.releasable) > 0
}

// takePrefix removes up to count elements from the start of queue, and frees an emptied one.
func takePrefix[T any](queue *[]T, count int) (prefix []T) {
	if len(*queue) <= count {
		prefix, *queue = *queue, nil
	} else {
		prefix, *queue = (*queue)[:count:count], (*queue)[count:]
	}
	return prefix
}

func (t *deviceTable) requestReleasesLocked(reader *deviceReader) {
	for _, member := range takePrefix(&reader.link.releasable, backlogPageSize) {
		if t.pinCounts[member] > 0 {
			continue
		}
		if _, isAdvanced := reader.advanced[member]; isAdvanced {
			reader.restarted[member] = struct{}{}
		}
		reader.link.requests = append(reader.link.requests, wire.DeviceRequest{Member: member, Kind: wire.ReleaseDevice})
	}
}

// mergePage applies all of page but its AnswerCount.
func (t *deviceTable) mergePage(reader *deviceReader, page *wire.DevicePage) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	link := reader.link
	for _, record := range page.Records {
		t.keepDisplacedRecordLocked(record)
		t.mergeRecordLocked(record, reader)
	}
	for _, request := range page.Requests {
		switch member := request.Member; request.Kind {
		case wire.SubscribeDevice:
			link.isSubscribed[member] = true
			fallthrough
		case wire.QueryDevice:
			if computeRecordChecksum(t.entries[member].record) != request.Checksum {
				reader.restarted[member] = struct{}{}
			}
			link.answerCount++
			link.isUrgent.Notify()
		case wire.ReleaseDevice:
			if delete(link.isSubscribed, member); t.findReplicasLocked(member)&t.placement.own != 0 {
				link.requests = append(link.requests, wire.DeviceRequest{Member: member, Kind: wire.ConfirmDeviceRelease})
			}
		case wire.ConfirmDeviceRelease:
			t.recordReleaseLocked(member, link.peer)
		}
	}
	if link.hasSentPage = true; page.SyncedList != 0 {
		link.syncedList = page.SyncedList
	}
	if page.SyncedList != 0 || page.AnswerCount > 0 {
		link.peerSynced = coordinatorSet(page.SyncedCoordinators)
	}
	if t.isSyncedLocked(link) {
		t.synced |= link.peer
	}
}

func (t *deviceTable) recordReleaseLocked(member identity.MemberID, replica coordinatorSet) {
	entry, exists := t.entries[member]
	if !exists || t.pinCounts[member] > 0 || entry.replicas&t.placement.own != 0 {
		return
	}
	if entry.released |= replica & entry.replicas; entry.released != entry.replicas {
		t.entries[member] = entry
		return
	}
	delete(t.entries, member)
	delete(t.displaced, member)
	for reader := range t.readers {
		if reader.link == nil {
			reader.restarted[member] = struct{}{}
		}
	}
}
