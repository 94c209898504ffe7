package coordinator

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"time"

	"pollen/internal/platform/host"
	"pollen/internal/platform/wait"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/wire"
)

// takeoverLifetime is how long a coordinator passes on a wire.Takeover. Its process may have ended since.
const takeoverLifetime = 2 * time.Second

// deviceTable holds the wire.DeviceRecord of each member of which this coordinator is a replica, and any
// other until its replicas have it. Records merge to the same result in any order.
type deviceTable struct {
	mutex   sync.Mutex
	entries map[identity.MemberID]deviceEntry
	readers map[*deviceReader]struct{}
	// displaced holds possible evidence of a loss, until the member next registers here.
	displaced map[identity.MemberID]displacedRecord
	// joined has the member of each entry that was ever added. It only grows.
	joined []identity.MemberID

	placement placement
	// synced has the coordinators that have sent all their records under placement, whether or not they are still linked.
	synced coordinatorSet
	// pinCounts has the number of each member's registrations and sessions at this coordinator.
	pinCounts    map[identity.MemberID]int
	linksChanged wait.Broadcast
}

type deviceEntry struct {
	record wire.DeviceRecord
	// replicas are the coordinators that keep record. If this one is not among them, released are those that have confirmed it.
	replicas, released coordinatorSet
	// source is the link that brought the last change, or nil.
	source *deviceReader
}

// displacedRecord has a position that a merge has replaced with one of the process of generation.
type displacedRecord struct {
	wire.DeviceRecord
	generation uint64
}

// deviceReader lists the records that changed since a shard link or the state
// file last took them. deviceTable.mutex guards it.
type deviceReader struct {
	// restarted has the records of a process that began or ended, advanced those with only a new position.
	restarted, advanced map[identity.MemberID]struct{}
	// displaced has, for each member, the first position that a later process replaced before it was taken.
	displaced map[identity.MemberID]wire.DeviceRecord
	// link is nil for a reader of every change.
	link *deviceLink
}

func newDeviceTable() *deviceTable {
	return &deviceTable{
		entries: map[identity.MemberID]deviceEntry{}, readers: map[*deviceReader]struct{}{}, displaced: map[identity.MemberID]displacedRecord{},
		pinCounts: map[identity.MemberID]int{},
	}
}

func newDeviceReader(link *deviceLink) *deviceReader {
	return &deviceReader{map[identity.MemberID]struct{}{}, map[identity.MemberID]struct{}{}, map[identity.MemberID]wire.DeviceRecord{}, link}
}

func (t *deviceTable) getRecord(member identity.MemberID) wire.DeviceRecord {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.entries[member].record
}

// listJoinedMembers returns the members that were added after the first skippedCount. The caller must not modify them.
func (t *deviceTable) listJoinedMembers(skippedCount int) []identity.MemberID {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return slices.Clip(t.joined[skippedCount:])
}

// assignGeneration returns the generation of a registering process and the member's
// record. The generation is the highest, unless the process must stop. It is not
// recorded yet, because the registration may be the delayed one of a dead process.
func (t *deviceTable) assignGeneration(member identity.MemberID, register *wire.Register, machine host.Host) (uint64, wire.DeviceRecord) {
	known := t.getRecord(member)
	if register.Generation >= max(1, known.Generation) || known.Takeover.Replaces(register.FirstGeneration, register.Generation) {
		return register.Generation, known
	}
	// Between coordinators without a link, the clock gives the likely order and the random part prevents a tie.
	return max(uint64(machine.WallTime().UnixNano()), known.Generation+1) + uint64(machine.RandomDuration(time.Millisecond)), known
}

// mergeRecord takes a record that has originated at this coordinator, and returns the result.
func (t *deviceTable) mergeRecord(record wire.DeviceRecord) wire.DeviceRecord {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.mergeRecordLocked(record, nil)
}

// mergeRecordLocked passes a change on to the links that subscribe to the member and, if source is nil, to its replicas.
func (t *deviceTable) mergeRecordLocked(record wire.DeviceRecord, source *deviceReader) wire.DeviceRecord {
	entry, exists := t.entries[record.Member]
	known := entry.record
	if record.Generation <= known.Generation {
		record.Generation, record.Takeover = known.Generation, known.Takeover
	} else if record.Takeover != (wire.Takeover{}) {
		time.AfterFunc(takeoverLifetime, func() { t.expireTakeover(record.Member, record.Generation) })
	}
	switch cmp.Or(cmp.Compare(record.PositionGeneration, known.PositionGeneration), cmp.Compare(record.Position.Sequence, known.Position.Sequence)) {
	case -1:
		record.Position, record.PositionGeneration, record.IsFinal = known.Position, known.PositionGeneration, known.IsFinal
		record.LastChange, record.HasExited = known.LastChange, known.HasExited
	case 0:
		record.Position, record.IsFinal = known.Position, record.IsFinal || known.IsFinal
		record.LastChange, record.HasExited = known.LastChange, record.HasExited || known.HasExited
	}
	if record.HasExited && record.PositionGeneration == record.Generation {
		record.Takeover = wire.Takeover{}
	}
	if record == known {
		return record
	}
	if !exists {
		entry.replicas, t.joined = t.placement.findReplicas(record.Member), append(t.joined, record.Member)
	}
	t.entries[record.Member] = deviceEntry{record: record, replicas: entry.replicas, source: source}
	for reader := range t.readers {
		if record.Position.Run != known.Position.Run && known.PositionGeneration != 0 {
			reader.keepIfUntaken(known)
		}
		if link := reader.link; link != nil && (reader == source || !link.needsChange(record.Member, entry.replicas, source == nil)) {
			continue
		}
		if record.Generation == known.Generation && record.PositionGeneration == known.PositionGeneration &&
			record.IsFinal == known.IsFinal && record.HasExited == known.HasExited {
			reader.advanced[record.Member] = struct{}{}
		} else {
			reader.restarted[record.Member] = struct{}{}
		}
	}
	return record
}

func (r *deviceReader) keepIfUntaken(record wire.DeviceRecord) {
	_, isRestarted := r.restarted[record.Member]
	_, isAdvanced := r.advanced[record.Member]
	if _, isKept := r.displaced[record.Member]; !isKept && (isRestarted || isAdvanced) {
		record.Takeover = wire.Takeover{}
		r.displaced[record.Member] = record
	}
}

// keepDisplacedRecordLocked must precede mergeRecordLocked for a record from another coordinator. The later of
// two processes may have registered where the earlier one's position was unknown.
func (t *deviceTable) keepDisplacedRecordLocked(remote wire.DeviceRecord) {
	earlier, later := t.entries[remote.Member].record, remote
	if earlier.PositionGeneration > later.PositionGeneration {
		earlier, later = later, earlier
	}
	if earlier.PositionGeneration != 0 && earlier.Position.Run != later.Position.Run {
		earlier.Takeover = wire.Takeover{}
		t.displaced[remote.Member] = displacedRecord{earlier, later.PositionGeneration}
	}
}

// takeDisplacedRecord returns the record that a position of the process of generation has displaced, once.
func (t *deviceTable) takeDisplacedRecord(member identity.MemberID, generation uint64) (_ wire.DeviceRecord, ok bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	record, ok := t.displaced[member]
	delete(t.displaced, member)
	return record.DeviceRecord, ok && record.generation == generation
}

func (t *deviceTable) expireTakeover(member identity.MemberID, generation uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if entry, exists := t.entries[member]; exists && entry.record.Generation == generation {
		entry.record.Takeover = wire.Takeover{}
		t.entries[member] = entry
	}
}

// addReader returns a reader of every later change.
func (t *deviceTable) addReader() *deviceReader {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	reader := newDeviceReader(nil)
	t.readers[reader] = struct{}{}
	return reader
}

// takeRecords returns the records of processes that began or ended and, with
// includeAdvanced, those with a new position. A deleted record has only its Member.
func (t *deviceTable) takeRecords(reader *deviceReader, includeAdvanced bool) []wire.DeviceRecord {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.takeRecordsLocked(reader, includeAdvanced)
}

func (t *deviceTable) takeRecordsLocked(reader *deviceReader, includeAdvanced bool) (records []wire.DeviceRecord) {
	if includeAdvanced {
		maps.Copy(reader.restarted, reader.advanced)
		clear(reader.advanced)
	}
	for member := range reader.restarted {
		record := t.entries[member].record
		record.Member = member
		records = append(records, record)
		delete(reader.advanced, member)
	}
	records = slices.AppendSeq(records, maps.Values(reader.displaced)) // last, so that a merge keeps the Takeover
	if len(reader.restarted) > 0 {
		reader.restarted = map[identity.MemberID]struct{}{} // clear would keep the memory of a burst.
	}
	clear(reader.displaced)
	return records
}
