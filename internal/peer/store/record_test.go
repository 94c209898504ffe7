package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"pollen/internal/peer/store/layout"
	"pollen/internal/peer/store/pieces"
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
	contents, err := disk.ReadFile(m.version, m.version.GetStatePath(name), 1<<20)
	requireSuccess(m.t, err)
	requireSuccess(m.t, disk.ReplaceFile(m.version, m.version.GetStatePath(name), change(contents), 0o600))
}

func TestDamagedRecordOrHeaderNeitherAddsNorLosesPieces(t *testing.T) {
	t.Parallel()
	source := publishDefaultPack(t)
	changes := map[string]func([]byte) []byte{
		"ones":      func(contents []byte) []byte { return bytes.Repeat([]byte{0xff}, len(contents)) },
		"zeros":     func(contents []byte) []byte { return make([]byte, len(contents)) },
		"empty":     func([]byte) []byte { return nil },
		"truncated": func(contents []byte) []byte { return contents[:len(contents)/3] },
		"extended":  func(contents []byte) []byte { return append(contents, make([]byte, 5000)...) },
	}
	const recordBlockSize = 64
	for offset := range 2 * recordBlockSize {
		changes[fmt.Sprint("byte ", offset)] = func(contents []byte) []byte { contents[offset%len(contents)] ^= 0x21; return contents }
	}
	for _, fileName := range []string{layout.RecordFileName, layout.HeaderFileName} {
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
	requireSuccess(t, m.version.Remove(m.version.GetStatePath(layout.RecordFileName)))
	m.expectProgress(expected)
}

func TestRebuiltRecordHoldsOnlyDurablePieces(t *testing.T) {
	fileSystem := disktest.New()
	m := newMember(t, fileSystem, publishDefaultPack(t))
	m.reopenStore()
	requireSuccess(t, m.deliverPieces(0))
	requireSuccess(t, m.writePiece(5))
	fileSystem.Restart()
	m.rewriteStateFile(layout.RecordFileName, func([]byte) []byte { return nil })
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
		requireSuccess(t, m.deliverPieces(slices.Collect(pieces.NewRecord(m.version).Held.All())...))
		next := pieces.NewRecord(m.version)
		oldCount := next.Held.Count()
		next.Held = bitmap.NewFull(next.Held.Len())
		_, err := m.pack.recordFile.WriteAt(next.AppendEncoding(nil), 0)
		requireSuccess(t, err)
		fileSystem.LosePower(rand.New(rand.NewPCG(seed, 0)))
		actual, uncertainPieces, err := pieces.DecodeRecordFile(m.version)
		if err != nil || uncertainPieces != nil {
			t.Errorf("seed %d: the torn record has an invalid block, or the error %v", seed, err)
		}
		if actual.Held.Count() > oldCount && !actual.Held.IsFull() {
			tornCount++
		}
	}
	if tornCount == 0 {
		t.Error("no write was torn")
	}
}

func TestFormat1IsMigratedWithoutTrustingItsPieces(t *testing.T) {
	m, expected := newUnfinishedMember(t, disktest.New(), publishDefaultPack(t))
	before, _, err := pieces.ReadRecord(m.version)
	requireSuccess(t, err)
	m.rewriteStateFile(layout.RecordFileName, func([]byte) []byte {
		return binary.LittleEndian.AppendUint64(bytes.Repeat([]byte{0xff}, 8), before.Owned.Words()[0])
	})
	m.rewriteStateFile(layout.HeaderFileName, func(contents []byte) []byte {
		return append([]byte("pollen store 1\n"), contents[len("pollen store 2\n"):len(contents)-4]...)
	})
	version := *m.version
	m.checkConversionWithCrashes(func() {
		version.FS = m.settings.FileSystem
		if after, _, err := pieces.ReadRecord(&version); err != nil || after.Owned.Count() == 0 || !after.Owned.Equal(before.Owned) {
			t.Errorf("owned: actual %v, %v, expected %v", after.Owned, err, before.Owned)
		}
		m.expectProgress(expected)
	})
}

func TestNewerFormatIsRefused(t *testing.T) {
	m, _ := newUnfinishedMember(t, disktest.New(), publishDefaultPack(t))
	m.rewriteStateFile(layout.HeaderFileName, func([]byte) []byte {
		const magic = "pollen store 3\n"
		return binary.LittleEndian.AppendUint32([]byte(magic), crc32.ChecksumIEEE([]byte(magic)))
	})
	if err := m.openStore(); err == nil || !strings.Contains(err.Error(), "update Pollen") {
		t.Errorf("Open = %v, expected a request to update", err)
	}
}
