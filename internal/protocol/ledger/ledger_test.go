package ledger

import (
	"bytes"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync"
	"testing"

	"pollen/internal/platform/disk"
	"pollen/internal/platform/disk/disktest"
	"pollen/internal/protocol/identity"
)

func openLedger(t testing.TB, fileSystem disk.FS, path string) *Ledger {
	t.Helper()
	ledger, err := Open(fileSystem, path)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = ledger.Close() })
	return ledger
}

func expectRecord(t *testing.T, ledger *Ledger, member identity.MemberID, expected string) {
	t.Helper()
	if actual := ledger.Get(member); string(actual) != expected {
		t.Fatalf("record of member %d = %q, expected %q", member, actual, expected)
	}
}

// writeRounds gives two members the same record in each round, large enough to
// cause compactions, and returns the last round that was synced.
func writeRounds(fileSystem disk.FS, roundCount byte) (synced byte) {
	ledger, err := Open(fileSystem, "/ledger")
	for ; err == nil && synced < roundCount; synced++ {
		ledger.Put(1, bytes.Repeat([]byte{synced + 1}, 9000))
		ledger.Put(2, ledger.Get(1))
		if ledger.Sync() != nil {
			break
		}
	}
	return synced
}

func TestCrashAtEveryWriteKeepsSyncedRecords(t *testing.T) {
	const roundCount = 12
	for writeNumber, synced := 1, byte(0); synced < roundCount; writeNumber++ {
		for seed := range uint64(8) {
			fileSystem := disktest.New()
			fileSystem.CrashAt(writeNumber)
			synced = writeRounds(fileSystem, roundCount)
			fileSystem.LosePower(rand.New(rand.NewPCG(seed, 0)))
			ledger := openLedger(t, fileSystem, "/ledger")
			if round := append(ledger.Get(1), 0)[0]; round < synced || !bytes.Equal(ledger.Get(1), ledger.Get(2)) {
				t.Fatalf("crash at write %d, seed %d: round %d, expected both records of one round from %d on", writeNumber, seed, round, synced)
			}
		}
	}
}

func TestSyncSucceedsAfterFullDisk(t *testing.T) {
	fileSystem := disktest.New()
	ledger := openLedger(t, fileSystem, "/ledger")
	ledger.Put(1, []byte("record"))
	for _, full := range []bool{true, true, false} {
		fileSystem.SetFull(full)
		if err := ledger.Sync(); (err != nil) != full {
			t.Fatalf("Sync with full = %v returned %v", full, err)
		}
	}
	fileSystem.LosePower(nil)
	expectRecord(t, openLedger(t, fileSystem, "/ledger"), 1, "record")
}

func TestConcurrentCallersShareOneSync(t *testing.T) {
	fileSystem := disktest.New()
	ledger := openLedger(t, fileSystem, "/ledger")
	members := []identity.MemberID{1, 2, 3, 4}
	before := fileSystem.Counters().SyncCount
	var puts, syncs sync.WaitGroup
	puts.Add(len(members))
	for _, member := range members {
		syncs.Go(func() {
			ledger.Put(member, []byte("record"))
			puts.Done()
			puts.Wait()
			if err := ledger.Sync(); err != nil {
				t.Error(err)
			}
		})
	}
	syncs.Wait()
	if count := fileSystem.Counters().SyncCount - before; count != 1 {
		t.Errorf("sync count = %d, expected 1", count)
	}
	fileSystem.LosePower(nil)
	if actual := openLedger(t, fileSystem, "/ledger").Members(); !slices.Equal(actual, members) {
		t.Errorf("Members = %v, expected %v", actual, members)
	}
}

func FuzzDecode(f *testing.F) {
	seed := map[identity.MemberID][]byte{3: []byte("record")}
	f.Add(encodeSnapshot(seed))
	f.Add(appendBatch(nil, []identity.MemberID{3}, seed)[batchHeaderSize:])
	f.Fuzz(func(t *testing.T, data []byte) {
		expected, actual := map[identity.MemberID][]byte{}, map[identity.MemberID][]byte{}
		_ = decodeFile(data, fileMagic, expected)
		_ = decodeFile(encodeFile(data), fileMagic, expected)
		_, _ = decodeHeader(data)
		_ = applyEntries(data, expected) // behind a checksum that a fuzzer cannot guess
		err := decodeFile(EncodeFile(expected), fileMagic, actual)
		if err != nil || !maps.EqualFunc(actual, expected, bytes.Equal) {
			t.Fatalf("round trip = %v, %v, expected %v", actual, err, expected)
		}
	})
}

func BenchmarkPutAndSync(b *testing.B) {
	ledger := openLedger(b, disk.OS{}, filepath.Join(b.TempDir(), "ledger"))
	record := make([]byte, 100)
	for b.Loop() {
		ledger.Put(1, record)
		if err := ledger.Sync(); err != nil {
			b.Fatal(err)
		}
	}
}
