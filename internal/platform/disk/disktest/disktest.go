// Package disktest provides an in-memory disk.FS that can crash at any write,
// lose what was not synced, fill up and be unplugged. With a seeded random
// source and one caller at a time it is deterministic.
package disktest

import (
	"errors"
	"io/fs"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync"

	"pollen/internal/platform/disk"
)

// Errors of the injected faults.
var (
	ErrCrashed = errors.New("the machine has crashed")
	ErrFull    = disk.ErrFull
)

// FS is an in-memory file system in which only the root directory exists at
// first. It is safe for concurrent use.
type FS struct {
	// OnCrash is called at the instant of a crash, before any caller sees ErrCrashed. It
	// must not use the FS. BeforeSync is called at the start of each sync, and may sleep.
	// Both may be replaced before the FS is shared.
	OnCrash, BeforeSync func()
	// IsWriteBackDisabled makes every file need its own Sync, as on Linux. It may be set
	// before the FS is shared.
	IsWriteBackDisabled bool

	mutex        sync.Mutex
	names        map[string]*inode
	durableNames map[string]*inode
	nameChanges  []nameChange        // not yet durable, oldest first
	writtenBack  map[string][]*inode // by directory, since each may be another drive
	locks        map[string]*lock
	clock        int64
	bootCount    int

	writesUntilCrash   int // zero if no crash is planned
	crashed            bool
	full               bool
	unplugged          bool
	sharedPath         string // see OpenElsewhere
	isSharingExclusive bool
	counters           Counters
}

// Counters measures the use of an FS.
type Counters struct {
	WriteCount    int // calls that change or sync anything
	SyncCount     int
	ReadByteCount int
	OpenFileCount int
}

// nameChange atomically removes oldPath and links node at newPath. Either path
// may be empty.
type nameChange struct {
	oldPath, newPath string
	node             *inode
}

// New returns an empty file system.
func New() *FS {
	return &FS{
		OnCrash: func() {}, BeforeSync: func() {}, writtenBack: map[string][]*inode{},
		names: map[string]*inode{}, durableNames: map[string]*inode{}, locks: map[string]*lock{},
	}
}

// Clone returns a snapshot in which everything that is visible now is durable.
func (f *FS) Clone() *FS {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	clone := New()
	for path, node := range f.names {
		copied := *node
		copied.data, copied.durableData, copied.unsynced = slices.Clone(node.data), slices.Clone(node.data), nil
		copied.writtenBackCount = 0
		clone.names[path] = &copied
	}
	clone.durableNames, clone.clock = maps.Clone(clone.names), f.clock
	return clone
}

// Counters returns the totals since New.
func (f *FS) Counters() Counters {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.counters
}

// CrashAt makes the writeNumber-th write from now, and every call after it,
// fail with ErrCrashed until Restart or LosePower.
func (f *FS) CrashAt(writeNumber int) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.writesUntilCrash = writeNumber
}

// Crash makes every call fail with ErrCrashed until Restart or LosePower.
func (f *FS) Crash() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.crashLocked()
}

func (f *FS) crashLocked() {
	if !f.crashed {
		f.crashed = true
		f.OnCrash()
	}
}

// SetFull makes writes of data fail with ErrFull.
func (f *FS) SetFull(full bool) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.full = full
}

// SetUnplugged makes every call fail with fs.ErrNotExist.
func (f *FS) SetUnplugged(unplugged bool) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.unplugged = unplugged
}

// Restart models SIGKILL: locks end, open files become invalid, and what was not
// synced stays visible but is still not durable.
func (f *FS) Restart() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.bootCount++
	clear(f.locks)
	f.crashed, f.writesUntilCrash, f.counters.OpenFileCount = false, 0, 0
}

// LosePower restarts with only the durable state and a random part of the rest.
// A nil random drops everything that was not synced.
func (f *FS) LosePower(random *rand.Rand) {
	f.Restart()
	f.mutex.Lock()
	defer f.mutex.Unlock()
	survives := func() bool { return random != nil && random.IntN(2) == 0 }
	f.persistNames(func(nameChange) bool { return survives() })
	f.names, f.nameChanges = map[string]*inode{}, nil
	for _, path := range slices.Sorted(maps.Keys(f.durableNames)) {
		if f.isDirectory(filepath.Dir(path)) {
			f.names[path] = f.durableNames[path]
			f.names[path].dropUnsynced(survives)
		}
	}
	f.durableNames = maps.Clone(f.names)
}

// persistNames makes the selected changes durable, together with the earlier
// changes to the same paths.
func (f *FS) persistNames(isSelected func(nameChange) bool) {
	var persisted, remaining []nameChange
	paths := map[string]bool{}
	for _, change := range slices.Backward(f.nameChanges) {
		if isSelected(change) || paths[change.oldPath] || paths[change.newPath] {
			persisted = append(persisted, change)
			paths[change.oldPath], paths[change.newPath] = true, true
			delete(paths, "")
		} else {
			remaining = append(remaining, change)
		}
	}
	for _, change := range slices.Backward(persisted) {
		change.applyTo(f.durableNames)
	}
	slices.Reverse(remaining)
	f.nameChanges = remaining
}

func (c nameChange) applyTo(names map[string]*inode) {
	delete(names, c.oldPath)
	if c.newPath != "" {
		names[c.newPath] = c.node
	}
}

func (f *FS) changeName(oldPath, newPath string, node *inode) {
	change := nameChange{oldPath, newPath, node}
	change.applyTo(f.names)
	f.nameChanges = append(f.nameChanges, change)
	node.changed = f.clock
}

// runOperation applies the injected faults, and otherwise runs operation under
// the mutex with the cleaned path.
func (f *FS) runOperation(name, path string, isWrite bool, operation func(path string) error) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if isWrite {
		f.clock++
		f.counters.WriteCount++
		if f.writesUntilCrash == 1 {
			f.crashLocked()
		}
		f.writesUntilCrash = max(0, f.writesUntilCrash-1)
	}
	var err error
	switch {
	case f.crashed:
		err = ErrCrashed
	case f.unplugged:
		err = fs.ErrNotExist
	default:
		err = operation(filepath.Clean(path))
	}
	if err != nil {
		return &fs.PathError{Op: name, Path: path, Err: err}
	}
	return nil
}
