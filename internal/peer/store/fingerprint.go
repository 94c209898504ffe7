package store

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"slices"

	"pollen/internal/platform/disk"
)

// Fingerprint is a digest of the types, sizes and timestamps of a pack's files. With
// it, any process can check that a complete pack is unchanged since it was hashed.
type Fingerprint string

// Matches reports whether f is the current fingerprints of packNames, or else of all packs,
// joined by JoinFingerprints. It writes nothing, so it can run beside a peer.
func (f Fingerprint) Matches(fileSystem disk.FS, stateDirectory string, packNames ...string) bool {
	versions, listErr := listFullVersions(fileSystem, stateDirectory, "")
	versions = slices.DeleteFunc(versions, func(v *version) bool { return len(packNames) > 0 && !slices.Contains(packNames, v.packName) })
	layouts, err := readLayouts(versions)
	var fingerprints []Fingerprint
	for _, layout := range layouts {
		fingerprints = append(fingerprints, layout.readFingerprint())
	}
	return listErr == nil && err == nil && len(layouts) == len(versions) && JoinFingerprints(fingerprints) == f
}

// JoinFingerprints returns the fingerprint of several packs, given in any order.
func JoinFingerprints(fingerprints []Fingerprint) (joined Fingerprint) {
	for _, fingerprint := range slices.Sorted(slices.Values(fingerprints)) {
		joined += fingerprint
	}
	return joined
}

// ConfirmComplete reports whether the state is Complete and every file is unchanged
// now, for one stat call a file. After a change, Run scans the files at once.
func (s *Store) ConfirmComplete() bool {
	status := s.Status()
	if status.State != Complete {
		return false
	}
	isUnchanged := status.layout.readFingerprint() == status.Fingerprint
	if !isUnchanged {
		s.scanRequest.Notify()
	}
	return isUnchanged
}

func (l *layout) readFingerprint() Fingerprint {
	return l.computeFingerprint(func(fileIndex int) disk.Info {
		info, _ := l.Lstat(l.getFinalPath(fileIndex)) // the zero value equals no file's
		return info
	})
}

func (l *layout) computeFingerprint(getInfo func(fileIndex int) disk.Info) Fingerprint {
	digest := sha256.New()
	digest.Write(l.header.Root[:])
	var encoded []byte
	for index := range l.table.Files {
		info := getInfo(index)
		encoded = encoded[:0]
		for _, value := range [...]int64{int64(info.Type), info.Size, info.Modified, info.Changed} {
			encoded = binary.AppendVarint(encoded, value)
		}
		digest.Write(encoded)
	}
	return Fingerprint(hex.EncodeToString(digest.Sum(nil)))
}
