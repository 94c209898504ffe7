package migrations

import (
	"bytes"
	"encoding/hex"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/fxamacker/cbor/v2"

	"pollen/internal/peer/store/layout"
	"pollen/internal/peer/swap"
	"pollen/internal/platform/disk"
	"pollen/internal/platform/disk/disktest"
	"pollen/internal/platform/host"
	"pollen/internal/protocol/ledger"
)

func requireSuccess(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func newDisk(t *testing.T, files map[string][]byte) *disktest.FS {
	fileSystem := disktest.New()
	requireSuccess(t, disk.MakeDirectories(fileSystem, "/state", 0o700))
	for name, data := range files {
		requireSuccess(t, disk.ReplaceFile(fileSystem, "/state/"+name, data, 0o600))
	}
	return fileSystem
}

func TestOldAccountsKeepTheirFields(t *testing.T) {
	t.Parallel()
	version1 := []byte{1, 5, 4, 4, 5, 100, 1, 9, 0, 0, 1, 1, 64, 7, 8}
	current := slices.Concat([]byte{3}, version1[1:], []byte{3, 11, 12, 13, 0, 0})
	for _, test := range []struct{ stored, expected []byte }{
		{version1, slices.Concat([]byte{3}, version1[1:], make([]byte, 6))},
		{slices.Concat([]byte{2}, version1[1:], []byte{3, 11, 12, 13}), current},
		{current, current},
	} {
		accounts, err := ledger.Open(disktest.New(), "/ledger")
		requireSuccess(t, err)
		accounts.Put(1, test.stored)
		ConvertAccounts(accounts)
		account, err := swap.DecodeAccount(accounts.Get(1))
		expectedSwaps := []swap.Swap{{Content: 1, PieceSize: 64, DownloadPiece: 7, UploadPiece: 8}}
		if err != nil || !bytes.Equal(account.Encode(), test.expected) || !slices.Equal(account.Unacknowledged(), expectedSwaps) {
			t.Errorf("record %v: actual %+v and error %v, expected the encoding %v", test.stored, account, err, test.expected)
		}
	}
}

// Packages peer and viewer test that they read the converted files.
func TestCompletionsAndCountsSurviveACrashAtEveryWrite(t *testing.T) {
	t.Parallel()
	counts, _ := hex.DecodeString("020000006b00000000000000050000000200000000d2496b0000000098dbb6ec6400000000000000")
	initial := newDisk(t, map[string][]byte{"playback": counts, "completions.json": []byte(`{"member":1,"deadlines":{"0":{"content":7,"removed_indexes":[2]}}}`)})
	convert := func(fileSystem *disktest.FS) error { return ConvertState(host.Host{FileSystem: fileSystem}, "/state") }
	reference := initial.Clone()
	requireSuccess(t, convert(reference))
	expectedCounts := readInput(reference, "/state/playback", 1<<20)
	disktest.CrashAtEveryWrite(initial, func(fileSystem *disktest.FS) { _ = convert(fileSystem) }, func(fileSystem *disktest.FS, fault string) {
		requireSuccess(t, convert(fileSystem))
		var receipts receiptsFile
		requireSuccess(t, cbor.Unmarshal(readInput(fileSystem, "/state/receipts", 1<<20), &receipts))
		if actual := receipts.Packs[0]; len(actual.Periods) != 1 || actual.Content != 7 || !slices.Equal(actual.RemovedIndexes, []int{2}) {
			t.Errorf("%s: actual history %+v, expected one period of content 7 with file 2 removed", fault, actual)
		}
		if actual := readInput(fileSystem, "/state/playback", 1<<20); !bytes.Equal(actual, expectedCounts) || len(actual) != 2*playbackSlotSize {
			t.Errorf("%s: actual counts %x, expected %x", fault, actual, expectedCounts)
		}
		writeCount := fileSystem.Counters().WriteCount
		if requireSuccess(t, convert(fileSystem)); fileSystem.Counters().WriteCount != writeCount {
			t.Errorf("%s: a converted directory was written again", fault)
		}
	})
}

func TestFullDiskGivesTheReserveToAConversion(t *testing.T) {
	t.Parallel()
	fileSystem := newDisk(t, map[string][]byte{"reserve": make([]byte, 1024), "selection.json": []byte(`{"format":1,"rules":[]}`)})
	fileSystem.SetFull(true)
	err := ConvertState(host.Host{FileSystem: fileSystem}, "/state")
	if info, _ := fileSystem.Lstat("/state/reserve"); !disk.IsFull(err) || info.Size != 0 {
		t.Errorf("actual error %v and a reserve of %d bytes, expected a full disk and none", err, info.Size)
	}
	fileSystem.SetFull(false)
	requireSuccess(t, ConvertState(host.Host{FileSystem: fileSystem}, "/state"))
}

func TestCommandLocksOnlyAnOldPack(t *testing.T) {
	t.Parallel()
	for format, expected := range map[int]error{1: disk.ErrLocked, 2: nil} {
		directory := t.TempDir()
		requireSuccess(t, os.WriteFile(filepath.Join(directory, "selection.json"), fmt.Appendf(nil, `{"format":%d,"rules":[]}`, format), 0o600))
		lock, err := disk.LockDirectory(disk.OS{}, directory)
		requireSuccess(t, err)
		if err := ConvertPackUnlessCurrent(disk.OS{}, directory); !errors.Is(err, expected) {
			t.Errorf("format %d beside a member: actual error %v, expected %v", format, err, expected)
		}
		requireSuccess(t, errors.Join(lock.Close(), ConvertPackUnlessCurrent(disk.OS{}, directory)))
		if readOldRules(layout.Location{FS: disk.OS{}, StateDirectory: directory}) != nil {
			t.Errorf("format %d: the rules have format 1, expected 2", format)
		}
	}
}
