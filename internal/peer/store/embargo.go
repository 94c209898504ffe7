package store

import (
	"cmp"
	"errors"
	"fmt"
	"path/filepath"
	"slices"

	"pollen/internal/platform/disk"
	"pollen/internal/protocol/embargo"
	"pollen/internal/protocol/manifest"
	"pollen/internal/protocol/merkle"
)

// An encrypted file is embargoed until the store has its key: it is stored as ciphertext, and gets
// no final path. Once it is unlocked, new pieces are written as plaintext, and the others are
// decrypted in place when the file is whole. No record says which form an extent has, since its bytes show it.

const (
	keysFileName = "embargo-keys"
	keysMagic    = "pollen keys 1\n"
	keysFormat   = 1
)

// SetEmbargoKeys replaces Config.EmbargoKeys.
func (s *Store) SetEmbargoKeys(keys []embargo.Key) {
	s.embargoKeys.Store(&keys)
	s.wakeup.Notify()
}

// unlockFiles loads the storage again if the key of an embargoed file has arrived.
func (s *Store) unlockFiles() error {
	keys := s.embargoKeys.Load()
	if s.pack == nil || keys == s.appliedKeys {
		return nil
	}
	if s.appliedKeys = keys; !slices.ContainsFunc(*keys, s.pack.needsKey) {
		return nil
	}
	if err := s.commitPending(); err != nil {
		return err
	}
	return s.reloadStorage()
}

func (l *layout) needsKey(key embargo.Key) bool {
	id := key.ID()
	return slices.ContainsFunc(l.table.Files, func(file manifest.File) bool { return file.IsEmbargoed() && file.Encryption.Embargo == id })
}

func (l location) getKeysPath() string { return filepath.Join(l.getPackDirectory(), keysFileName) }

// readEmbargoKeys returns the keys with which every table of the pack is decoded. A damaged key
// belongs to no file, and addEmbargoKeys then stores the right one again.
func (l location) readEmbargoKeys() (keys []embargo.Key, err error) {
	data, err := disk.ReadFile(l, l.getKeysPath(), embargo.MaxKeySetSize)
	var format int
	if _, scanErr := fmt.Sscanf(string(data), "pollen keys %d\n", &format); scanErr == nil && format > keysFormat {
		return nil, fmt.Errorf("%s has format %d, expected %d; use the release of Pollen that wrote it", l.getKeysPath(), format, keysFormat)
	}
	for data = data[min(len(data), len(keysMagic)):]; len(data) >= embargo.KeySize; data = data[embargo.KeySize:] {
		keys = append(keys, embargo.Key(data))
	}
	if errors.Is(err, disk.ErrTooLarge) {
		return nil, nil
	}
	return keys, ignoreNotExist(err)
}

// addEmbargoKeys durably stores keys. It must not run while the storage is loaded, since it changes the paths of its files.
func (l location) addEmbargoKeys(keys []embargo.Key) error {
	if len(keys) == 0 {
		return nil
	}
	stored, err := l.readEmbargoKeys()
	added := slices.DeleteFunc(slices.Clone(keys), func(key embargo.Key) bool { return slices.Contains(stored, key) })
	if len(added) == 0 || err != nil {
		return err
	}
	if err := l.keepPreloadedFiles(slices.Concat(stored, added)); err != nil {
		return err
	}
	data := []byte(keysMagic)
	for _, key := range append(stored, added...) {
		data = append(data, key[:]...)
	}
	l.cache.clearLayouts()
	return WriteWithReserve(l, l.stateDirectory, func() error { return disk.ReplaceFile(l, l.getKeysPath(), data, 0o600) })
}

// keepPreloadedFiles gives a rule of its own to each file with a held piece that keys would put in
// a removed directory. The member could not see the file there when it chose the removal.
func (l location) keepPreloadedFiles(keys []embargo.Key) error {
	locked, err := l.readActiveLayout()
	if errors.Is(err, errNoTable) {
		return nil
	} else if err != nil {
		return err
	}
	rules, err := locked.readStoredRules()
	if !slices.ContainsFunc(rules, func(entry rule) bool { return entry.Preference == PreferRemove }) {
		return err
	}
	encoded, readErr := disk.ReadFile(l, locked.getStatePath(tableFileName), locked.header.TableSize)
	unlocked, decodeErr := locked.decodeLayout(encoded, keys)
	stored, _, recordErr := locked.decodeRecordFile()
	if err := cmp.Or(readErr, decodeErr, recordErr); err != nil {
		return err
	}
	var added []rule
	matched := newRuleSet(rules)
	for index, file := range locked.table.Files {
		former, next := matched.findRule(file.Path), matched.findRule(unlocked.table.Files[index].Path)
		if !former.Preference.IsSkipped() && next.Preference == PreferRemove && stored.held.CountRange(locked.header.PieceRange(file)) > 0 {
			added = append(added, rule{Path: next.Path, choice: choice{Preference: former.Preference}})
		}
	}
	if len(added) == 0 {
		return nil
	}
	return unlocked.addRules(added)
}

// decryptExtent returns what the file stores for data, which is an extent of a piece.
func (l *layout) decryptExtent(extent manifest.Extent, data []byte) []byte {
	file := l.table.Files[extent.FileIndex]
	if !file.IsUnlocked() {
		return data
	}
	plaintext := make([]byte, len(data))
	file.XORKeyStream(plaintext, data, extent.FileOffset)
	return plaintext
}

// restoreCiphertext turns data, as read from a file, into an extent of its piece. Unless
// isDecrypted, the file may have either form.
func (l *layout) restoreCiphertext(extent manifest.Extent, data []byte, isDecrypted bool) {
	if file := l.table.Files[extent.FileIndex]; file.IsUnlocked() && (isDecrypted || !l.isCiphertext(extent, data)) {
		file.XORKeyStream(data, data, extent.FileOffset)
	}
}

// isCiphertext reports the form of an intact extent of an unlocked file. One that is not a whole
// piece starts or ends the file.
func (l *layout) isCiphertext(extent manifest.Extent, data []byte) bool {
	file := l.table.Files[extent.FileIndex]
	if extent.FileOffset == 0 || extent.FileOffset+int64(len(data)) == file.Size {
		return !file.IsPlaintextEdge(data, extent.FileOffset)
	}
	return len(data) == l.header.PieceSize && merkle.HashPiece(data) == l.tree.PieceHash(l.findPiece(extent))
}

// isUnlocking reports whether a whole file has its key, but not yet its final path.
func (p *pack) isUnlocking(fileIndex int) bool {
	return p.table.Files[fileIndex].IsUnlocked() && p.files[fileIndex].missingCount == 0 && !p.files[fileIndex].isFinalized()
}

// countEncryptedFiles returns Status.EmbargoedFileCount and Status.UnlockingFileCount.
func (p *pack) countEncryptedFiles() (embargoedCount, unlockingCount int) {
	for _, index := range p.encryptedFiles {
		switch {
		case p.files[index].isOmitted():
		case p.table.Files[index].IsEmbargoed():
			embargoedCount++
		case p.isUnlocking(index):
			unlockingCount++
		}
	}
	return embargoedCount, unlockingCount
}

func (l *layout) listEncryptedFiles() (files []int) {
	for index, file := range l.table.Files {
		if file.Encryption != nil {
			files = append(files, index)
		}
	}
	return files
}

// OmitEmbargoed returns those of files whose names the member knows.
func OmitEmbargoed(files []FileProgress) []FileProgress {
	return slices.DeleteFunc(slices.Clone(files), func(file FileProgress) bool { return file.IsEmbargoed })
}
