package ledger

import (
	"bytes"
	"errors"
	"fmt"
	"testing"

	"pollen/internal/platform/disk"
	"pollen/internal/platform/disk/disktest"
	"pollen/internal/protocol/identity"
)

// writeBatches syncs each record in a batch of its own, for members 1, 2, ...
func writeBatches(t *testing.T, records ...string) *disktest.FS {
	t.Helper()
	fileSystem := disktest.New()
	ledger := openLedger(t, fileSystem, "/ledger")
	for index, record := range records {
		ledger.Put(identity.MemberID(index+1), []byte(record))
		if err := ledger.Sync(); err != nil {
			t.Fatal(err)
		}
	}
	return fileSystem
}

// encodeBatches returns the file that writeBatches leaves.
func encodeBatches(t *testing.T, records ...string) []byte {
	t.Helper()
	contents, err := disk.ReadFile(writeBatches(t, records...), "/ledger", maxFileSize)
	if err != nil {
		t.Fatal(err)
	}
	return contents
}

func openContents(t *testing.T, contents []byte) (*Ledger, error) {
	t.Helper()
	fileSystem := disktest.New()
	if err := disk.ReplaceFile(fileSystem, "/ledger", contents, 0o600); err != nil {
		t.Fatal(err)
	}
	return Open(fileSystem, "/ledger")
}

func expectRecords(t *testing.T, description string, contents []byte, expected ...string) {
	t.Helper()
	ledger, err := openContents(t, contents)
	if err != nil {
		t.Fatalf("%s: %v", description, err)
	}
	for index, record := range expected {
		if actual := ledger.Get(identity.MemberID(index + 1)); string(actual) != record {
			t.Fatalf("%s: record of member %d = %q, expected %q", description, index+1, actual, record)
		}
	}
}

func TestDamagedByteLosesNoRecord(t *testing.T) {
	contents := encodeBatches(t, "first", "middle", "last")
	for _, copyOffset := range []int{0, len(contents) / 2} {
		for offset := range bytes.Index(contents, []byte("last")) + 20 {
			damaged := bytes.Clone(contents)
			damaged[copyOffset+offset] ^= 0xff
			expectRecords(t, fmt.Sprint("damage at offset ", copyOffset+offset), damaged, "first", "middle", "last")
		}
	}
}

func TestLossOfOneCopyLosesNoRecord(t *testing.T) {
	contents := encodeBatches(t, "first", "last")
	expectRecords(t, "truncated second copy", contents[:len(contents)/2+30], "first", "last")
	clear(contents[:4096])
	expectRecords(t, "zeroed first sector", contents, "first", "last")
}

func TestDamageToBothCopiesIsNotASilentRollback(t *testing.T) {
	contents := encodeBatches(t, "first", "middle", "last")
	recordOffset := bytes.Index(contents, []byte("middle"))
	for offset := recordOffset - entryHeaderSize - batchHeaderSize; offset <= recordOffset; offset++ {
		damaged := bytes.Clone(contents)
		damaged[offset] ^= 0xff
		damaged[len(contents)/2+offset] ^= 0xff
		if _, err := openContents(t, damaged); !errors.Is(err, ErrCorrupt) {
			t.Errorf("Open with damage at offset %d = %v, expected ErrCorrupt", offset, err)
		}
	}
	for _, size := range []int{0, len(fileMagic) + 1, recordOffset} {
		if _, err := openContents(t, contents[:size]); !errors.Is(err, ErrCorrupt) {
			t.Errorf("Open of the first %d bytes = %v, expected ErrCorrupt", size, err)
		}
	}
}

func TestTornLastBatchIsDiscarded(t *testing.T) {
	contents := bytes.ReplaceAll(encodeBatches(t, "durable", "torn"), []byte("torn"), []byte("to\x00\x00"))
	expectRecords(t, "torn batch", contents, "durable", "")
}

func TestOpenSucceedsOnAFullDiskAndSyncFails(t *testing.T) {
	fileSystem := writeBatches(t, "record")
	fileSystem.SetFull(true)
	ledger := openLedger(t, fileSystem, "/ledger")
	expectRecord(t, ledger, 1, "record")
	if ledger.Sync() == nil {
		t.Fatal("Sync succeeded, expected an error until the loaded records are written again")
	}
	fileSystem.SetFull(false)
	if err := ledger.Sync(); err != nil {
		t.Fatal(err)
	}
}
