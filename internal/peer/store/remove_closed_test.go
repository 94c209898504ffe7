package store

import (
	"testing"

	"pollen/internal/peer/store/purge"
	"pollen/internal/peer/store/selection"
	"pollen/internal/platform/disk/disktest"
	"pollen/internal/protocol/manifest"
)

func TestFileThatIsRemovedWithoutItsTableAndThenSkippedStaysSkipped(t *testing.T) {
	files := map[string][]byte{"a": generateBytes("a", 5000), "b": generateBytes("b", 5000)}
	source := publishPack(t, files, manifest.BuildOptions{PieceSize: 1024})
	m := newCompleteMember(t, disktest.New(), source)
	location := m.version.Location
	m.closeStore()
	requireSuccess(t, selection.SetPreference(location.FS, location.StateDirectory, selection.PreferRemove, "a"))
	purge.DeleteRemovedFiles(location, purge.NewTracer(nil))
	requireSuccess(t, selection.SetPreference(location.FS, location.StateDirectory, selection.PreferSkip, "a"))
	m.switchVersion(source.publishChange(t, "c", []byte("subtitle")))
	m.deliverTable()
	requireSuccess(t, m.deliverPieces(m.source.shufflePieces(1)...))
	m.expectOutput(map[string][]byte{"b": files["b"], "c": []byte("subtitle")})
}
