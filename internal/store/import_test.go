package store

import (
	"errors"
	"math/rand/v2"
	"testing"

	"pollen/internal/disk/disktest"
)

// loseState completes the download and then replaces the state directory by an empty one.
func (m *member) loseState() {
	m.completeDownload()
	m.closeStore()
	m.settings.StateDirectory += "-new"
}

func (m *member) expectFetchedCount(expected int) {
	m.t.Helper()
	if actual := m.completeDownload(); actual != expected {
		m.t.Errorf("fetched %d pieces, expected %d", actual, expected)
	}
}

func TestExistingFilesAreImportedWithoutSpaceForASecondPack(t *testing.T) {
	runOnBothDisks(t, func(_ *testing.T, m *member) {
		m.loseState()
		m.settings.FileSystem = smallDisk{m.settings.FileSystem}
		m.reopenStore()
		m.expectFetchedCount(m.source.Header().TablePieceCount())
	})
}

func TestImportKeepsTheValidPiecesOfADamagedFile(t *testing.T) {
	runOnBothDisks(t, func(t *testing.T, m *member) {
		m.loseState()
		m.overwriteFile(m.getPath("z.mp4"), 5000, []byte("edit"))
		m.reopenStore()
		requireSuccess(t, m.deliverPieces(0))
		requireSuccess(t, m.checkHeldPieces())
		if actual, err := m.readOutput("z.mp4"); err != nil || string(actual[5000:5004]) != "edit" {
			t.Fatalf("the unclaimed file changed: %v", err)
		}
		requireSuccess(t, m.version.Remove(m.getPath("z.mp4")))
		m.expectFetchedCount(1)
	})
}

func TestCrashAtEveryWriteOfAnImport(t *testing.T) {
	source := publishDefaultPack(t)
	for writeNumber, crashed := 1, true; crashed; writeNumber++ {
		fileSystem := disktest.New()
		m := newMember(t, fileSystem, source)
		m.reopenStore()
		m.loseState()
		m.reopenStore()
		fileSystem.CrashAt(writeNumber)
		crashed = errors.Is(m.deliverPieces(0), disktest.ErrCrashed)
		fileSystem.LosePower(rand.New(rand.NewPCG(uint64(writeNumber), 0)))
		requireSuccess(t, m.compareOutput())
		m.reopenStore()
		requireSuccess(t, m.deliverPieces(0))
		m.expectFetchedCount(0)
	}
}
