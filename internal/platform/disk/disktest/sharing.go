package disktest

import "path/filepath"

// OpenElsewhere models another program that has the file at path open on Windows: it cannot be
// opened for writing, renamed or removed and, if isExclusive, not for reading either. Each call
// replaces the previous one, and an empty path ends it.
func (f *FS) OpenElsewhere(path string, isExclusive bool) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.sharedPath, f.isSharingExclusive = filepath.Clean(path), isExclusive
}

func (f *FS) isOpenElsewhere(path string) bool {
	return path == f.sharedPath && f.names[path] != nil && !f.isDirectory(path)
}
