package origin

import (
	"io"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"pollen/internal/platform/disk"
	"pollen/internal/platform/disk/disktest"
	"pollen/internal/protocol/bitmap"
	"pollen/internal/protocol/identity"
)

func TestDeliveryLogSurvivesATornTail(t *testing.T) {
	f, directory := newFixture(t, 1<<20, "1MB/s", 1), t.TempDir()
	for restartCount := range 3 {
		log := newDeliveryLog(disk.OS{}, directory, slog.New(slog.DiscardHandler))
		past, _ := log.startVersion(f.source)
		if past.pieces.Count() != restartCount || past.sumAssistedBytes() != int64(100*restartCount) {
			t.Errorf("after %d restarts: actual pieces %v and %d assist bytes, expected one piece and 100 bytes for each",
				restartCount, slices.Collect(past.pieces.All()), past.sumAssistedBytes())
		}
		log.recordPiece(f.source, restartCount)
		log.recordAssist(7, 60)
		log.addRecord(assistKey, 40)
		_, err := io.WriteString(log.fileEnd, "torn")
		f.checkError(err)
		f.checkError(log.file.Close())
	}
}

func TestAssistCountSurvivesALossOfPower(t *testing.T) {
	f, fileSystem := newFixture(t, 1<<20, "1MB/s", 1), disktest.New()
	for restartCount := range int64(8) {
		log := newDeliveryLog(fileSystem, "/state", slog.New(slog.DiscardHandler))
		if past, _ := log.startVersion(f.source); past.assistedBytes[7] != 400*restartCount {
			t.Fatalf("after %d restarts: actual %d bytes, expected 400 for each", restartCount, past.assistedBytes[7])
		}
		var transfers sync.WaitGroup
		for range 4 {
			transfers.Go(func() { log.recordAssist(7, 100) })
		}
		transfers.Wait()
		fileSystem.LosePower(rand.New(rand.NewPCG(uint64(restartCount), 0)))
	}
}

func FuzzDecodeDeliveries(f *testing.F) {
	source := newFixture(f, 1<<18, "1MB/s", 1).source
	f.Add(encodeDeliveries(deliveries{bitmap.NewFull(source.Header().PieceCount()), []uint64{7}, map[uint64]bool{8: true, 9: false}, 2, map[identity.MemberID]int64{2: 5}, map[identity.MemberID]int64{2: 3}, map[identity.MemberID]int64{4: 6}, map[identity.MemberID]time.Time{3: time.Unix(9, 0)}}, source))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		expected := decodeDeliveries(encoded, source)
		actual := decodeDeliveries(encodeDeliveries(expected, source), source)
		if expected.sumAssistedBytes() < 0 || actual.sumAssistedBytes() != expected.sumAssistedBytes() || !actual.pieces.Equal(expected.pieces) ||
			!slices.Equal(actual.earlierHashes, expected.earlierHashes) || !maps.Equal(actual.absenceExpiries, expected.absenceExpiries) ||
			!maps.Equal(actual.unmatchedBytes, expected.unmatchedBytes) {
			t.Errorf("after a round trip: actual %+v, expected %+v", actual, expected)
		}
	})
}
