package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"pollen/internal/platform/disk"
	"pollen/internal/platform/disk/disktest"
	"pollen/internal/protocol/bitmap"
	"pollen/internal/protocol/manifest"
)

// newUnfinishedMember returns a closed store that lacks one piece of each film, so it
// has finished and partial files.
func newUnfinishedMember(t *testing.T, fileSystem disk.FS, source *testPack) (m *member, held *bitmap.Bitmap) {
	m = newMember(t, fileSystem, source)
	m.reopenStore()
	for piece := range source.pieces {
		if piece != 5 && piece != len(source.pieces)-3 {
			requireSuccess(t, m.writePiece(piece))
		}
	}
	requireSuccess(t, errors.Join(m.Flush(), m.pack.compactSpool()))
	m.closeStore()
	return m, m.Held()
}

// expectProgress reopens the store, checks that it holds exactly expected, and completes it.
func (m *member) expectProgress(expected *bitmap.Bitmap) {
	m.t.Helper()
	m.reopenStore()
	if actual := m.Held(); !actual.Equal(expected) {
		m.t.Fatalf("held pieces: actual %v, expected %v", slices.Collect(actual.All()), slices.Collect(expected.All()))
	}
	requireSuccess(m.t, m.checkHeldPieces())
	m.expectFetchedCount(expected.Len() - expected.Count())
}

func (m *member) rewriteStateFile(name string, change func(contents []byte) []byte) {
	m.t.Helper()
	contents, err := disk.ReadFile(m.version, m.version.getStatePath(name), 1<<20)
	requireSuccess(m.t, err)
	requireSuccess(m.t, disk.ReplaceFile(m.version, m.version.getStatePath(name), change(contents), 0o600))
}

func TestDamagedRecordOrHeaderNeitherAddsNorLosesPieces(t *testing.T) {
	source := publishDefaultPack(t)
	changes := map[string]func([]byte) []byte{
		"ones":      func(contents []byte) []byte { return bytes.Repeat([]byte{0xff}, len(contents)) },
		"zeros":     func(contents []byte) []byte { return make([]byte, len(contents)) },
		"empty":     func([]byte) []byte { return nil },
		"truncated": func(contents []byte) []byte { return contents[:len(contents)/3] },
		"extended":  func(contents []byte) []byte { return append(contents, make([]byte, 5000)...) },
	}
	for offset := range 2 * blockSize {
		changes[fmt.Sprint("byte ", offset)] = func(contents []byte) []byte { contents[offset%len(contents)] ^= 0x21; return contents }
	}
	for _, fileName := range []string{recordFileName, headerFileName} {
		for name, change := range changes {
			t.Run(fileName+" "+name, func(t *testing.T) {
				m, expected := newUnfinishedMember(t, disktest.New(), source)
				m.rewriteStateFile(fileName, change)
				m.expectProgress(expected)
			})
		}
	}
}

func TestDeletedRecordIsRebuilt(t *testing.T) {
	m, expected := newUnfinishedMember(t, disktest.New(), publishDefaultPack(t))
	requireSuccess(t, m.version.Remove(m.version.getStatePath(recordFileName)))
	m.expectProgress(expected)
}

func TestRebuiltRecordHoldsOnlyDurablePieces(t *testing.T) {
	fileSystem := disktest.New()
	m := newMember(t, fileSystem, publishDefaultPack(t))
	m.reopenStore()
	requireSuccess(t, m.deliverPieces(0))
	requireSuccess(t, m.writePiece(5))
	fileSystem.Restart()
	m.rewriteStateFile(recordFileName, func([]byte) []byte { return nil })
	m.reopenStore()
	expected := m.Held()
	if !expected.Has(5) {
		t.Fatal("the uncommitted piece 5 was not found")
	}
	fileSystem.LosePower(nil)
	m.expectProgress(expected)
}

func TestTornRecordNeedsNoRebuild(t *testing.T) {
	source := publishPack(t, map[string][]byte{"film": generateBytes("film", 1000*testPieceSize)}, manifest.BuildOptions{PieceSize: testPieceSize})
	tornCount := 0
	for seed := range uint64(20) {
		fileSystem := disktest.New()
		m := newMember(t, fileSystem, source)
		m.reopenStore()
		requireSuccess(t, m.deliverPieces(slices.Collect(m.version.newRecord().held.All())...))
		next := m.version.newRecord()
		oldCount := next.held.Count()
		next.held = bitmap.NewFull(next.held.Len())
		_, err := m.pack.recordFile.WriteAt(next.appendEncoding(nil), 0)
		requireSuccess(t, err)
		fileSystem.LosePower(rand.New(rand.NewPCG(seed, 0)))
		m.rewriteStateFile(recordFileName, func(contents []byte) []byte {
			actual := m.version.newRecord()
			if actual.decodeBlocks(contents) != nil {
				t.Errorf("seed %d: the torn record has an invalid block", seed)
			}
			if actual.held.Count() > oldCount && !actual.held.IsFull() {
				tornCount++
			}
			return contents
		})
	}
	if tornCount == 0 {
		t.Error("no write was torn")
	}
}

func TestFormat1IsMigratedWithoutTrustingItsPieces(t *testing.T) {
	m, expected := newUnfinishedMember(t, disktest.New(), publishDefaultPack(t))
	before, _, err := m.version.readRecord()
	requireSuccess(t, err)
	m.rewriteStateFile(recordFileName, func([]byte) []byte {
		return binary.LittleEndian.AppendUint64(bytes.Repeat([]byte{0xff}, wordSize), before.owned.Words()[0])
	})
	m.rewriteStateFile(headerFileName, func(contents []byte) []byte {
		return append([]byte("pollen store 1\n"), contents[len(headerMagic):len(contents)-4]...)
	})
	if after, _, err := m.version.readRecord(); err != nil || after.owned.Count() == 0 || !after.owned.Equal(before.owned) {
		t.Errorf("owned: actual %v, %v, expected %v", after.owned, err, before.owned)
	}
	m.expectProgress(expected)
}

func TestNewerFormatIsRefused(t *testing.T) {
	m, _ := newUnfinishedMember(t, disktest.New(), publishDefaultPack(t))
	m.rewriteStateFile(headerFileName, func([]byte) []byte { return appendChecksum([]byte("pollen store 3\n")) })
	if err := m.openStore(); err == nil || !strings.Contains(err.Error(), "update Pollen") {
		t.Errorf("Open = %v, expected a request to update", err)
	}
}
