package coordinator

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"time"

	"pollen/internal/platform/host"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/wire"
)

// takeoverLifetime is how long a coordinator passes on a wire.Takeover. Its process may have ended since.
const takeoverLifetime = 2 * time.Second

// deviceTable holds a wire.DeviceRecord for every member that has registered with
// any coordinator. Records merge to the same result in any order.
type deviceTable struct {
	mutex   sync.Mutex
	records map[identity.MemberID]wire.DeviceRecord
	readers map[*deviceReader]struct{}
	// displaced holds possible evidence of a loss, until the member next registers here.
	displaced map[identity.MemberID]displacedRecord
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
}

func newDeviceTable() *deviceTable {
	return &deviceTable{
		records: map[identity.MemberID]wire.DeviceRecord{}, readers: map[*deviceReader]struct{}{}, displaced: map[identity.MemberID]displacedRecord{},
	}
}

func (t *deviceTable) getRecord(member identity.MemberID) wire.DeviceRecord {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.records[member]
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

// mergeRecord returns the result.
func (t *deviceTable) mergeRecord(record wire.DeviceRecord) wire.DeviceRecord {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	known := t.records[record.Member]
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
	t.records[record.Member] = record
	for reader := range t.readers {
		if record.Position.Run != known.Position.Run && known.PositionGeneration != 0 {
			reader.keepIfUntaken(known)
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

// keepDisplacedRecord must precede mergeRecord for a record from another coordinator. The later of
// two processes may have registered where the earlier one's position was unknown.
func (t *deviceTable) keepDisplacedRecord(remote wire.DeviceRecord) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	earlier, later := t.records[remote.Member], remote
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
	if record := t.records[member]; record.Generation == generation {
		record.Takeover = wire.Takeover{}
		t.records[member] = record
	}
}

// addReader returns a reader to which every record is new.
func (t *deviceTable) addReader() *deviceReader {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	reader := &deviceReader{
		restarted: map[identity.MemberID]struct{}{}, advanced: map[identity.MemberID]struct{}{}, displaced: map[identity.MemberID]wire.DeviceRecord{},
	}
	for member := range t.records {
		reader.restarted[member] = struct{}{}
	}
	t.readers[reader] = struct{}{}
	return reader
}

func (t *deviceTable) removeReader(reader *deviceReader) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	delete(t.readers, reader)
}

// takeRecords returns the records of processes that began or ended and, with
// includeAdvanced, those with a new position.
func (t *deviceTable) takeRecords(reader *deviceReader, includeAdvanced bool) (records []wire.DeviceRecord) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if includeAdvanced {
		maps.Copy(reader.restarted, reader.advanced)
		clear(reader.advanced)
	}
	for member := range reader.restarted {
		records = append(records, t.records[member])
	}
	records = slices.AppendSeq(records, maps.Values(reader.displaced)) // last, so that a merge keeps the Takeover
	reader.restarted = map[identity.MemberID]struct{}{}
	clear(reader.displaced)
	return records
}
