package ledgerfile

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"
	"testing"

	"pollen/internal/platform/disk"
	"pollen/internal/platform/disk/disktest"
	"pollen/internal/platform/host"
	"pollen/internal/protocol/ledger"
	"pollen/internal/protocol/wire"
)

const path = "/ledger"

var position = wire.LedgerPosition{Run: 7, Sequence: 9}

// encodeOldFile returns a file of version with header in its snapshot, unless that is nil. If hasRecords is set, member 1
// has a record in the snapshot, and member 2 one in a later batch.
func encodeOldFile(version int, header []byte, hasRecords bool) []byte {
	encodeEntry := func(member uint32, record string) []byte {
		return append(binary.LittleEndian.AppendUint16(binary.LittleEndian.AppendUint32(nil, member), uint16(len(record))), record...)
	}
	encodeBatch := func(entries []byte) []byte {
		body := append(binary.LittleEndian.AppendUint32(nil, uint32(len(entries))), entries...)
		return append(binary.LittleEndian.AppendUint32(nil, crc32.ChecksumIEEE(body)), body...)
	}
	var entries []byte
	if header != nil {
		entries = encodeEntry(0, string(make([]byte, tagKeySize))+string(header))
	}
	log := make([]byte, 64<<10)
	if hasRecords {
		entries = append(entries, encodeEntry(1, "snapshot")...)
		copy(log, encodeBatch(encodeEntry(2, "batch")))
	}
	return slices.Repeat(slices.Concat(fmt.Appendf(nil, magicFormat, version), encodeBatch(entries), log), 2)
}

func newDisk(t *testing.T, contents []byte) *disktest.FS {
	fileSystem := disktest.New()
	if err := disk.ReplaceFile(fileSystem, path, contents, 0o600); err != nil {
		t.Fatal(err)
	}
	return fileSystem
}

func TestOldFileOpensWithoutALossAfterACrashAtEveryWrite(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		version    int
		header     []byte
		hasRecords bool
		expected   wire.LedgerPosition // the last change
	}{
		"version 2":        {2, nil, true, wire.LedgerPosition{}},
		"unused version 3": {3, []byte{0, 0, 1, 7, 9, 0}, false, wire.LedgerPosition{}},
		"version 3":        {3, []byte{0, 0, 1, 7, 9, 0}, true, position},
		"version 4":        {4, []byte{0, 0, 1, 7, 9, 0, 7, 8}, true, wire.LedgerPosition{Run: 7, Sequence: 8}},
	} {
		initial := newDisk(t, encodeOldFile(test.version, test.header, test.hasRecords))
		disktest.CrashAtEveryWrite(initial, func(fileSystem *disktest.FS) { _ = Convert(fileSystem, path) }, func(fileSystem *disktest.FS, fault string) {
			convertErr := Convert(fileSystem, path)
			opened, foundLoss, err := ledger.OpenMember(host.Host{FileSystem: fileSystem, VolatileFileSystem: disktest.New()}, path, "member 1", true)
			if err := errors.Join(convertErr, err); err != nil || foundLoss || opened.IsUnconfirmedCopy() {
				t.Fatalf("%s, %s: actual error %v and foundLoss %t, expected an original without either", name, fault, err, foundLoss)
			}
			if test.header != nil {
				opened.CheckPosition(position)
			}
			if report, _ := opened.Report(); report.LastChange != test.expected || opened.LossCount() != 0 {
				t.Errorf("%s, %s: actual %+v and %d losses, expected LastChange %+v and none", name, fault, report, opened.LossCount(), test.expected)
			}
			expected := map[bool]string{false: "[] ", true: "[1 2] snapshotbatch"}[test.hasRecords]
			if actual := fmt.Sprintf("%d %s%s", opened.Members(), opened.Get(1), opened.Get(2)); actual != expected {
				t.Errorf("%s, %s: actual members and records %q, expected %q", name, fault, actual, expected)
			}
		})
	}
}

func TestOnlyBothCopiesMakeAFileOld(t *testing.T) {
	t.Parallel()
	header := []byte{0, 0, 1, 7, 9, 0, 7, 9}
	for name, test := range map[string]struct {
		version         int
		damagedVersion  byte
		expectsAnyWrite bool
	}{"current file": {5, '4', false}, "old file": {4, 'x', true}} {
		contents := encodeOldFile(test.version, header, true)
		contents[magicSize-2] = test.damagedVersion
		fileSystem := newDisk(t, contents)
		convertErr := Convert(fileSystem, path)
		after, readErr := disk.ReadFile(fileSystem, path, maxFileSize)
		_, openErr := ledger.Open(fileSystem, path)
		if err := errors.Join(convertErr, readErr, openErr); err != nil || bytes.Equal(after, contents) == test.expectsAnyWrite {
			t.Errorf("%s: actual error %v, expected none, and a conversion: %t", name, err, test.expectsAnyWrite)
		}
	}
}

func TestDamagedOldFileIsCorrupt(t *testing.T) {
	t.Parallel()
	contents := bytes.ReplaceAll(encodeOldFile(2, nil, true), []byte("snapshot"), []byte("damaged!"))
	if err := Convert(newDisk(t, contents), path); !errors.Is(err, ledger.ErrCorrupt) {
		t.Errorf("actual error %v, expected ErrCorrupt", err)
	}
}
