package state

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestCorrectionsOfALargePackAddLittleToTheLog(t *testing.T) {
	const tableSize, versionCount = 6 << 20, 20
	l, source := newTestLog(t), rand.NewChaCha8([32]byte{1})
	drawBytes := func(size int) []byte {
		data := make([]byte, size)
		_, _ = source.Read(data)
		return data
	}
	tables := [][]byte{drawBytes(tableSize)}
	for len(tables) < versionCount { // Each version replaces the hashes of one file by those of a longer one.
		former, offset := tables[len(tables)-1], rand.New(source).IntN(tableSize-1000)
		tables = append(tables, slices.Concat(former[:offset], drawBytes(1312), former[offset+992:]))
	}
	l.appendAsOperator(2, func(next *Transaction) {
		for index, table := range tables {
			next.PutPackRecord(uint64(index+1), table)
		}
	})
	for index, expected := range tables {
		if actual, exists := l.FindPackRecord(uint64(index + 1)); !exists || !bytes.Equal(actual, expected) {
			t.Errorf("version %d: actual %d bytes, expected the %d that were put", index+1, len(actual), len(expected))
		}
	}
	snapshot, err := l.EncodeSnapshot(l.authority.PublicKey())
	requireNoError(t, err)
	if t.Log(len(snapshot.Public), "bytes"); len(snapshot.Public) > tableSize+versionCount*100_000 || len(l.ListPackVersions()) != versionCount {
		t.Errorf("actual %d bytes for the versions %v, expected one table and at most 100 kB for each", len(snapshot.Public), l.ListPackVersions())
	}
}
