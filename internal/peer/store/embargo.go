package store

import (
	"slices"

	"pollen/internal/peer/store/layout"
	"pollen/internal/peer/store/selection"
	"pollen/internal/protocol/embargo"
	"pollen/internal/protocol/manifest"
)

// An encrypted file is embargoed until the store has its key: it is stored as ciphertext, and gets
// no final path. Once it is unlocked, new pieces are written as plaintext, and the others are
// decrypted in place when the file is whole. No record says which form an extent has, since its bytes show it.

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
	if s.appliedKeys = keys; !slices.ContainsFunc(*keys, func(key embargo.Key) bool { return needsKey(s.pack.Layout, key) }) {
		return nil
	}
	if err := s.commitPending(); err != nil {
		return err
	}
	return s.reloadStorage()
}

func needsKey(l *layout.Layout, key embargo.Key) bool {
	id := key.ID()
	return slices.ContainsFunc(l.Table.Files, func(file manifest.File) bool { return file.IsEmbargoed() && file.Encryption.Embargo == id })
}

// addEmbargoKeys durably stores keys. It must not run while the storage is loaded, since it changes the paths of its files.
func addEmbargoKeys(l layout.Location, keys []embargo.Key) error {
	if len(keys) == 0 {
		return nil
	}
	stored, err := l.ReadEmbargoKeys()
	added := slices.DeleteFunc(slices.Clone(keys), func(key embargo.Key) bool { return slices.Contains(stored, key) })
	if len(added) == 0 || err != nil {
		return err
	}
	if err := selection.KeepPreloadedFiles(l, slices.Concat(stored, added)); err != nil {
		return err
	}
	return l.WriteEmbargoKeys(append(stored, added...))
}

// isUnlocking reports whether a whole file has its key, but not yet its final path.
func (p *pack) isUnlocking(fileIndex int) bool {
	return p.Table.Files[fileIndex].IsUnlocked() && p.files[fileIndex].missingCount == 0 && !p.files[fileIndex].isFinalized()
}

// countEncryptedFiles returns Status.EmbargoedFileCount and Status.UnlockingFileCount.
func (p *pack) countEncryptedFiles() (embargoedCount, unlockingCount int) {
	for _, index := range p.encryptedFiles {
		switch {
		case p.files[index].isOmitted():
		case p.Table.Files[index].IsEmbargoed():
			embargoedCount++
		case p.isUnlocking(index):
			unlockingCount++
		}
	}
	return embargoedCount, unlockingCount
}

func listEncryptedFiles(l *layout.Layout) (files []int) {
	for index, file := range l.Table.Files {
		if file.Encryption != nil {
			files = append(files, index)
		}
	}
	return files
}
