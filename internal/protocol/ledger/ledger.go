// Package ledger durably maps each partner to the record of the swaps with it.
//
// Put changes memory only. Sync makes every earlier Put durable, and concurrent
// callers share one write and one sync. After a crash the ledger is as it was
// at one instant no earlier than the last successful Sync. A Ledger is safe for
// concurrent use.
//
// The file holds two copies of a snapshot, a log of batches and zeros, so damage
// to one copy loses nothing. Batches overwrite the zeros, so a sync changes no file
// system metadata. When the zeros run out, the file is replaced by a new snapshot.
//
// Each sync has a position. Other nodes remember positions and state them back, from
// which the ledger learns that it has been wiped or rolled back. OpenMember also uses what
// the machine itself shows.
package ledger

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"

	"pollen/internal/platform/disk"
	"pollen/internal/platform/wait"
	"pollen/internal/protocol/identity"
)

const (
	// MaxRecordSize is the largest record that Put accepts, in bytes.
	MaxRecordSize = 1<<16 - 1
	// maxFileSize allows a million partners with 250-byte records.
	maxFileSize = 1 << 30
)

// Ledger is an open ledger file.
type Ledger struct {
	// OnLoss is called after each loss that CheckPosition records and must not block. It may be
	// replaced before the ledger is shared.
	OnLoss func()

	fileSystem disk.FS
	path       string
	run        uint64
	witness    *witness // nil unless the ledger is a member's
	synced     wait.Signal
	syncError  atomic.Pointer[SyncError]

	mutex             sync.Mutex
	records           map[identity.MemberID][]byte
	dirty             map[identity.MemberID]struct{}
	changeCount       uint64
	lastChangeCount   uint64 // changeCount as of the last change that moves header.lastChange
	header            header // with durable positions only
	syncedLossCount   uint32
	isUnconfirmedCopy bool
	// isEveryRecordStale is set from a lost position until the next Put.
	isEveryRecordStale bool

	syncMutex         sync.Mutex // held across I/O; taken before mutex
	file              disk.File  // nil when the next Sync must write a snapshot
	end, copySize     int        // end is the offset of the next batch within each copy
	syncedChangeCount uint64
	batch             []byte
	closed            bool
}

// Open loads the ledger at path, or creates an empty one. It discards a torn
// last batch. What it loads is durable when it returns. An existing ledger opens
// on a full disk, and Sync fails until there is space.
func Open(fileSystem disk.FS, path string) (*Ledger, error) { return openFile(fileSystem, path, nil) }

// Read loads the ledger at path and writes nothing. Only the methods that read may be called.
func Read(fileSystem disk.FS, path string) (*Ledger, error) {
	ledger := &Ledger{records: map[identity.MemberID][]byte{}}
	contents, err := disk.ReadFile(fileSystem, path, maxFileSize)
	if err == nil {
		err = ledger.decodeContents(contents)
	}
	if err != nil {
		return nil, fmt.Errorf("read ledger %s: %w", path, err)
	}
	return ledger, nil
}

func openFile(fileSystem disk.FS, path string, witness *witness) (*Ledger, error) {
	ledger := &Ledger{
		witness:    witness,
		OnLoss:     func() {},
		fileSystem: fileSystem,
		path:       path,
		run:        rand.Uint64(),
		synced:     wait.NewSignal(),
		header:     newHeader(),
		records:    map[identity.MemberID][]byte{},
		dirty:      map[identity.MemberID]struct{}{},
	}
	if err := ledger.loadFile(); err != nil {
		return nil, fmt.Errorf("open ledger %s: %w", path, err)
	}
	return ledger, nil
}

func (l *Ledger) loadFile() error {
	contents, err := disk.ReadFile(l.fileSystem, l.path, maxFileSize)
	if err == nil {
		err = l.decodeContents(contents)
	}
	if errors.Is(err, ErrCorrupt) && l.witness != nil {
		l.header, l.records, l.witness.isExpected = newHeader(), map[identity.MemberID][]byte{}, true
		err = fs.ErrNotExist
	}
	if errors.Is(err, fs.ErrNotExist) {
		l.checkLocalEvidence(true)
		return l.writeSnapshot()
	} else if err != nil {
		return err
	}
	l.syncedLossCount = l.header.history.LossCount
	l.checkLocalEvidence(false)
	if l.writeSnapshot() == nil {
		return nil
	}
	l.changeCount++ // The next Sync repeats the snapshot and reports its error.
	return l.syncExistingFile()
}

func (l *Ledger) decodeContents(contents []byte) (err error) {
	if err := decodeFile(contents, fileMagic, l.records); err != nil {
		return err
	}
	if l.header, err = decodeHeader(l.records[headerMember]); err != nil {
		return err
	}
	return l.loadSupplement()
}

func isReserved(member identity.MemberID) bool {
	return member == headerMember || member == supplementMember
}

// syncExistingFile covers a batch that a killed process wrote and did not sync.
func (l *Ledger) syncExistingFile() error {
	file, err := disk.OpenStateFile(l.fileSystem, l.path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close(), l.fileSystem.SyncDirectory(filepath.Dir(l.path)))
}

// Get returns a copy of member's record, or nil if there is none.
func (l *Ledger) Get(member identity.MemberID) []byte {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return bytes.Clone(l.records[member])
}

// Members returns the members that have a record, in ascending order.
func (l *Ledger) Members() []identity.MemberID {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return slices.DeleteFunc(slices.Sorted(maps.Keys(l.records)), isReserved)
}

// Put replaces member's record with a copy of record. It never waits for I/O.
func (l *Ledger) Put(member identity.MemberID, record []byte) {
	if isReserved(member) || len(record) > MaxRecordSize {
		panic(fmt.Sprintf("ledger: member %d is invalid or its record of %d bytes exceeds MaxRecordSize", member, len(record)))
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.records[member] = append(l.records[member][:0], record...)
	l.dirty[member] = struct{}{}
	l.changeCount++
	l.lastChangeCount, l.isEveryRecordStale = l.changeCount, false
}

// Sync makes every earlier Put durable. After a failure, such as a full disk,
// it may be called again.
func (l *Ledger) Sync() error {
	l.mutex.Lock()
	requiredChangeCount := l.changeCount
	l.mutex.Unlock()

	l.syncMutex.Lock()
	defer l.syncMutex.Unlock()
	if l.syncedChangeCount >= requiredChangeCount {
		return nil
	}
	if err := l.writeBatch(); err != nil {
		// After a failed sync the kernel may have dropped the dirty pages, so
		// nothing more is appended to this file.
		syncError := &SyncError{l.path, errors.Join(err, l.closeFile())}
		l.syncError.Store(syncError)
		return syncError
	}
	l.syncError.Store(nil)
	return nil
}

// Compact is Sync, but replaces the file by a snapshot, which has no bytes of earlier records. After a failure, the next Sync does so.
func (l *Ledger) Compact() error {
	l.syncMutex.Lock()
	err := l.closeFile()
	l.syncMutex.Unlock()
	l.mutex.Lock()
	l.changeCount++
	l.mutex.Unlock()
	return errors.Join(err, l.Sync())
}

// Close syncs the ledger and closes its file.
func (l *Ledger) Close() error {
	err := l.Sync()
	l.syncMutex.Lock()
	defer l.syncMutex.Unlock()
	l.closed = true
	l.witness.closePositionFiles()
	return errors.Join(err, l.closeFile())
}

func (l *Ledger) writeBatch() error {
	if l.closed {
		return fs.ErrClosed
	}
	l.mutex.Lock()
	staged := l.stageHeaderLocked()
	if _, isDirty := l.dirty[supplementMember]; isDirty {
		l.stageSupplementLocked(staged)
	}
	l.batch = appendBatch(l.batch[:0], append(slices.Collect(maps.Keys(l.dirty)), headerMember), l.records)
	clear(l.dirty)
	changeCount := l.changeCount
	l.mutex.Unlock()

	if l.file == nil || l.end+len(l.batch) > l.copySize {
		return l.writeSnapshot()
	}
	for copyIndex := range copyCount {
		if _, err := l.file.WriteAt(l.batch, int64(copyIndex*l.copySize+l.end)); err != nil {
			return err
		}
	}
	if err := l.file.Sync(); err != nil {
		return err
	}
	l.end += len(l.batch)
	l.syncedChangeCount = changeCount
	l.commitHeader(staged)
	return nil
}

// stageHeaderLocked puts the header of the next sync among the records and returns it.
func (l *Ledger) stageHeaderLocked() header {
	staged := l.header.advancePosition(l.run)
	if l.isUnconfirmedCopy {
		staged.fileID = unconfirmedCopyID
	}
	if l.lastChangeCount > l.syncedChangeCount {
		staged.lastChange = staged.history.LastPosition()
	}
	l.records[headerMember] = encodeHeader(staged)
	return staged
}

// commitHeader publishes the position of staged, which is durable.
func (l *Ledger) commitHeader(staged header) {
	if l.witness != nil {
		l.witness.recordChange(staged)
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.header.history.Runs, l.header.history.PrunedSequence, l.header.earlier = staged.history.Runs, staged.history.PrunedSequence, staged.earlier
	if staged.lastChange == staged.history.LastPosition() {
		l.header.lastChange = staged.lastChange
	}
	l.syncedLossCount = staged.history.LossCount
	l.synced.Notify()
}

func (l *Ledger) writeSnapshot() (err error) {
	var fileID string
	if l.witness != nil {
		if fileID, err = disk.ReadReplacementID(l.fileSystem, l.path, 0o600); err != nil {
			return err
		}
	}
	l.mutex.Lock()
	l.header.fileID = fileID
	staged := l.stageHeaderLocked()
	l.stageSupplementLocked(staged)
	snapshot := encodeSnapshot(l.records)
	changeCount := l.changeCount
	l.mutex.Unlock()

	if err := l.closeFile(); err != nil { // Windows cannot replace an open file
		return err
	}
	if err := disk.ReplaceFile(l.fileSystem, l.path, encodeFile(snapshot), 0o600); err != nil {
		return err
	}
	l.end, l.copySize, l.syncedChangeCount = len(snapshot), computeCopySize(len(snapshot)), changeCount
	l.commitHeader(staged)
	l.file, err = disk.OpenStateFile(l.fileSystem, l.path, os.O_WRONLY, 0)
	return err
}

func (l *Ledger) closeFile() error {
	file := l.file
	if file == nil {
		return nil
	}
	l.file = nil
	return file.Close()
}
