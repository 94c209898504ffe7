package store

import (
	"strings"
	"testing"

	"pollen/internal/peer/store/layout"
	"pollen/internal/platform/disk/disktest"
	"pollen/internal/protocol/manifest"
)

func TestCrashBetweenTwoRetirementsRepeatsNoHandover(t *testing.T) {
	t.Parallel()
	first := publishDefaultPack(t)
	m := newMember(t, disktest.New(), first)
	m.reopenStore()
	_, endPiece := first.header.PieceRange(first.Table().Files[2])
	requireSuccess(t, m.deliverPieces(0, endPiece-1))
	previous := first
	for _, pieceSize := range []int{2 * testPieceSize, testPieceSize} { // The first version retains its partial film.
		previous = publishPack(t, first.files, manifest.BuildOptions{Previous: previous.Source, PieceSize: pieceSize})
		m.completeVersion(previous)
	}
	skipped := previous.publishChange(t, "zz", []byte("added"))
	m.switchVersion(skipped) // It gets no file table.
	retiredPath, isFailing := m.version.GetStatePath(layout.RetiredFileName), true
	m.settings.FileSystem = refusingDisk{m.settings.FileSystem, func(_, path, _ string) error {
		if isFailing && strings.HasPrefix(path, retiredPath+".") {
			return disktest.ErrCrashed
		}
		return nil
	}}
	m.closeStore()
	m.source = skipped.publishChange(t, "zz", nil)
	expectError(t, m.openStore(), disktest.ErrCrashed)
	isFailing = false
	m.reopenStore()
	requireSuccess(t, m.checkHeldPieces())
	m.expectOutput(first.files)
	m.expectFetchedCount(0)
}
