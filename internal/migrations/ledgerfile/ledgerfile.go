// Package ledgerfile converts a ledger file of 0.1.0 to 0.3.0, which is a member's or a coordinator's, to version 5.
//
// All versions have the same batches, and differ in the header entry. Version 2 has none, version 3 has no last
// change, and version 4 has no file ID. The file is replaced atomically.
package ledgerfile

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"os"

	"pollen/internal/platform/disk"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/ledger"
	"pollen/internal/protocol/wire"
)

const (
	magicFormat    = "pollen ledger %d\n"
	magicSize      = 16
	oldestVersion  = 2
	currentVersion = 5
	maxFileSize    = 1 << 30
	// headerMember is the key of the header entry.
	headerMember = 0
	tagKeySize   = 16
	maxRunCount  = 32
)

// Convert does nothing unless the file at path has version 2, 3 or 4. For a damaged one it returns ledger.ErrCorrupt.
func Convert(fileSystem disk.FS, path string) error {
	version, err := readVersion(fileSystem, path)
	if err == nil && version >= oldestVersion && version < currentVersion {
		err = convertFile(fileSystem, path, version)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("convert ledger %s: %w", path, err)
	}
	return nil
}

// readVersion returns the higher version of the file's two copies, so that damage to one does not make it seem old.
func readVersion(fileSystem disk.FS, path string) (version int, err error) {
	info, err := fileSystem.Lstat(path)
	if err != nil {
		return 0, err
	}
	file, err := fileSystem.OpenFile(path, os.O_RDONLY, 0)
	if err != nil {
		return 0, err
	}
	defer file.Close()
	for _, offset := range []int64{0, info.Size / 2} {
		magic, stated := make([]byte, magicSize), 0
		if _, err := file.ReadAt(magic, offset); err != nil && !errors.Is(err, io.EOF) {
			return 0, err
		}
		if _, err := fmt.Sscanf(string(magic), magicFormat, &stated); err == nil && stated <= currentVersion {
			version = max(version, stated)
		}
	}
	return version, nil
}

func convertFile(fileSystem disk.FS, path string, version int) error {
	contents, err := disk.ReadFile(fileSystem, path, maxFileSize)
	if err != nil {
		return err
	}
	entries, err := ledger.DecodeFile(contents, version)
	if err != nil {
		return err
	}
	entries[headerMember] = convertHeader(entries)
	return disk.ReplaceFile(fileSystem, path, ledger.EncodeFile(entries), 0o600)
}

// convertHeader returns the header entry with a last change and an empty file ID. Without a stored last change, the
// last sync counts as one, unless the ledger has neither a record nor a loss.
func convertHeader(entries map[identity.MemberID][]byte) []byte {
	header, exists := entries[headerMember]
	if !exists {
		tagKey := make([]byte, tagKeySize)
		_, _ = rand.Read(tagKey)                         // It never fails.
		header = wire.AppendUvarints(tagKey, 0, 0, 0, 0) // no loss, pruned sequence, run or lost run
	}
	cursor := wire.NewCursor(header)
	cursor.ReadBytes(tagKeySize)
	lossCount := cursor.ReadUvarint(math.MaxUint32)
	cursor.ReadUvarint(math.MaxUint64) // the pruned sequence
	var lastSync wire.LedgerPosition
	for range cursor.ReadUvarint(maxRunCount) {
		lastSync = cursor.ReadLedgerPosition()
	}
	for range cursor.ReadUvarint(maxRunCount) {
		cursor.ReadUvarint(math.MaxUint64) // a lost run
	}
	switch isUsed := len(entries) > 1 || lossCount > 0; {
	case cursor.Len() > 0:
		return header
	case isUsed:
		return wire.AppendUvarints(header, lastSync.Run, lastSync.Sequence)
	}
	return wire.AppendUvarints(header, 0, 0)
}
