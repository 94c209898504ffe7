package disktest

import (
	"io"
	"io/fs"
	"path/filepath"
	"slices"
)

// tearSize is the unit in which an unsynced write survives or is lost. It is
// smaller than any real sector, so that short records tear too.
const tearSize = 64

type inode struct {
	isDirectory       bool
	data, durableData []byte
	unsynced          []write
	writtenBackCount  int // the prefix of unsynced that is in the drive's cache
	modified, changed int64
}

// write stores data at offset, or truncates to offset if data is empty.
type write struct {
	offset int
	data   []byte
}

func (w write) applyTo(contents []byte) []byte {
	contents = append(contents, make([]byte, max(0, w.offset+len(w.data)-len(contents)))...)
	if len(w.data) == 0 {
		return contents[:w.offset]
	}
	copy(contents[w.offset:], w.data)
	return contents
}

func (n *inode) applyWrite(change write, clock int64) {
	n.data = change.applyTo(n.data)
	n.unsynced = append(n.unsynced, change)
	n.modified, n.changed = clock, clock
}

func (n *inode) dropUnsynced(survives func() bool) {
	for _, change := range n.unsynced {
		isWhole := survives()
		for start := 0; start < max(1, len(change.data)); start += tearSize {
			if isWhole || survives() {
				n.durableData = write{change.offset + start, change.data[start:min(start+tearSize, len(change.data))]}.applyTo(n.durableData)
			}
		}
	}
	n.data, n.unsynced, n.writtenBackCount = slices.Clone(n.durableData), nil, 0
}

func (n *inode) persistWrittenBack() {
	for _, change := range n.unsynced[:n.writtenBackCount] {
		n.durableData = change.applyTo(n.durableData)
	}
	n.unsynced, n.writtenBackCount = slices.Delete(n.unsynced, 0, n.writtenBackCount), 0
}

type file struct {
	fileSystem *FS
	path       string
	node       *inode
	bootCount  int
	writable   bool
	closed     bool
}

func (f *file) runOperation(name string, isWrite bool, operation func() error) error {
	return f.fileSystem.runOperation(name, f.path, isWrite, func(string) error {
		switch {
		case f.bootCount != f.fileSystem.bootCount:
			return ErrCrashed
		case f.closed:
			return fs.ErrClosed
		case isWrite && !f.writable:
			return fs.ErrPermission
		}
		return operation()
	})
}

func (f *file) ReadAt(data []byte, offset int64) (length int, err error) {
	err = f.runOperation("read", false, func() error {
		length = copy(data, f.node.data[min(int(offset), len(f.node.data)):])
		f.fileSystem.counters.ReadByteCount += length
		return nil
	})
	if err == nil && length < len(data) {
		err = io.EOF
	}
	return length, err
}

func (f *file) WriteAt(data []byte, offset int64) (length int, err error) {
	err = f.runOperation("write", true, func() error {
		if f.fileSystem.full {
			return ErrFull
		}
		if length = len(data); length > 0 {
			f.node.applyWrite(write{int(offset), slices.Clone(data)}, f.fileSystem.clock)
		}
		return nil
	})
	return length, err
}

func (f *file) Truncate(size int64) error {
	return f.runOperation("truncate", true, func() error {
		f.node.applyWrite(write{offset: int(size)}, f.fileSystem.clock)
		return nil
	})
}

func (f *file) WriteBack() (isOnDrive bool, err error) {
	err = f.runOperation("write back", true, func() error {
		isOnDrive = !f.fileSystem.IsWriteBackDisabled
		if isOnDrive {
			f.writeBackLocked()
		}
		return nil
	})
	return isOnDrive, err
}

func (f *file) writeBackLocked() {
	directory := filepath.Dir(f.path)
	f.node.writtenBackCount = len(f.node.unsynced)
	f.fileSystem.writtenBack[directory] = append(f.fileSystem.writtenBack[directory], f.node)
}

func (f *file) Sync() error {
	f.fileSystem.BeforeSync()
	return f.runOperation("sync", true, func() error {
		f.fileSystem.counters.SyncCount++
		f.writeBackLocked()
		directory := filepath.Dir(f.path)
		for _, node := range f.fileSystem.writtenBack[directory] {
			node.persistWrittenBack()
		}
		delete(f.fileSystem.writtenBack, directory)
		return nil
	})
}

func (f *file) Close() error {
	return f.runOperation("close", false, func() error {
		f.closed = true
		f.fileSystem.counters.OpenFileCount--
		return nil
	})
}
