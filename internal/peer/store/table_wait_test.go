package store

import (
	"sync/atomic"
	"testing"
	"testing/synctest"

	"pollen/internal/platform/disk/disktest"
	"pollen/internal/protocol/manifest"
)

func TestWaitForBacklogLastsUntilAWholeTableIsLoaded(t *testing.T) {
	t.Parallel()
	source := publishPack(t, map[string][]byte{"film": generateBytes("film", 4*largePieceSize)}, manifest.BuildOptions{PieceSize: largePieceSize})
	synctest.Test(t, func(t *testing.T) {
		m, resumeRun := newMember(t, disktest.New(), source), make(chan struct{})
		m.settings.OnHeld = func([]int) { <-resumeRun } // between the commit of the table and its load
		m.reopenStore()
		defer m.startRun()()
		synctest.Wait()
		for piece := range source.Header().TablePieceCount() {
			m.WaitForBacklog()
			requireSuccess(t, m.writePiece(piece))
		}
		var hasReturned atomic.Bool
		go func() {
			m.WaitForBacklog()
			hasReturned.Store(true)
		}()
		if synctest.Wait(); hasReturned.Load() {
			t.Error("WaitForBacklog returned before the store had searched the disk for the table's files")
		}
		close(resumeRun)
		if synctest.Wait(); !hasReturned.Load() || !m.Status().hasTable {
			t.Errorf("has returned %t, has the table %t; expected both", hasReturned.Load(), m.Status().hasTable)
		}
	})
}
