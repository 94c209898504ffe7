package store

import (
	"testing"

	"pollen/internal/platform/disk/disktest"
	"pollen/internal/protocol/manifest"
)

func TestRestartDuringTheImportOfACorrectionKeepsCarriedBytes(t *testing.T) {
	t.Parallel()
	original := publishDefaultPack(t)
	resized := publishPack(t, original.files, manifest.BuildOptions{Previous: original.Source, PieceSize: 2 * testPieceSize})
	for _, correction := range []*testPack{resized, original.publishChange(t, filmPath, changeFourBytes(original.files[filmPath]))} {
		m := newCompleteMember(t, disktest.New(), original)
		m.switchVersion(correction)
		for piece := range correction.header.TablePieceCount() {
			requireSuccess(t, m.writePiece(piece))
		}
		requireSuccess(t, m.runStep(true))
		expected := m.Status().CarriedBytes
		m.reopenStore()
		if actual := m.Status().CarriedBytes; actual != expected || expected == 0 {
			t.Errorf("CarriedBytes after the restart: actual %d, expected %d and not 0", actual, expected)
		}
	}
}
