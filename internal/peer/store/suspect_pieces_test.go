package store

import (
	"testing"

	"pollen/internal/platform/disk/disktest"
	"pollen/internal/protocol/manifest"
)

func TestEveryOverwrittenPieceIsWithdrawn(t *testing.T) {
	t.Parallel()
	const pieceSize = 256 << 10
	film := generateBytes("film", 3*hashBatchSize)
	source := publishPack(t, map[string][]byte{"film": film}, manifest.BuildOptions{PieceSize: pieceSize})
	for name, detectEdit := range map[string]func(*member){
		"scan":    func(*member) {},
		"restart": (*member).reopenStore,
		"read": func(m *member) {
			_, _, _ = m.ReadPiece(m.source.header.TablePieceCount(), make([]byte, pieceSize)) // It fails.
			requireSuccess(m.t, m.handleFaults())
		},
	} {
		t.Run(name, func(t *testing.T) {
			m := newMember(t, disktest.New(), source)
			m.settings.WorkerCount = 1
			m.completeVersion(source)
			m.overwriteFile(m.getPath("film"), 0, make([]byte, len(film)-pieceSize))
			detectEdit(m)
			requireSuccess(t, m.Flush())
			if actual, expected := m.Held().Count(), source.header.TablePieceCount()+1; actual != expected {
				t.Errorf("%d pieces are held, expected %d", actual, expected)
			}
			m.completeDownload()
		})
	}
}
