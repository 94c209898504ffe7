package store

import (
	"strings"
	"testing"

	"pollen/internal/platform/disk/disktest"
)

func FuzzHistoryWithEditsAndDriveFaultsAtRandomCalls(f *testing.F) {
	addSeeds(f, 60)
	f.Fuzz(func(t *testing.T, seed uint64) {
		t.Parallel()
		h := newHistoryTest(t, seed)
		for range 8 {
			if h.random.IntN(2) == 0 {
				h.downloadWithConcurrentEdit()
			} else {
				h.downloadWithDriveFault()
			}
			if h.random.IntN(4) > 0 {
				h.publishVersion()
			}
		}
		h.reopenStore()
		h.completeDownload()
		h.checkOutput()
	})
}

// downloadThrough opens the store with before as the argument of disktest.Intercept, and delivers all pieces until an error.
func (h *historyTest) downloadThrough(before func(disktest.Call) error) {
	h.settings.FileSystem = disktest.Intercept(h.fileSystem, before)
	if err := h.openStore(); err == nil {
		_ = h.deliverPieces(h.source.shufflePieces(h.random.Uint64())...) // A running store pauses, and loads again.
	}
	h.closeStore()
	h.settings.FileSystem = h.fileSystem
}

// downloadWithConcurrentEdit saves one file just before a random call on it.
func (h *historyTest) downloadWithConcurrentEdit() {
	path := h.choosePath()
	editor := &editingDisk{path: h.getPath(path), countdown: 1 + h.random.IntN(12), edit: func() {
		intercepted := h.settings.FileSystem
		h.settings.FileSystem = h.fileSystem
		h.editFile(path)
		h.settings.FileSystem = intercepted
	}}
	h.downloadThrough(editor.observeCall)
}

// downloadWithDriveFault makes the output's drive fail from a random call on. Without edits, no held piece may be lost.
func (h *historyTest) downloadWithDriveFault() {
	h.reopenStore()
	h.closeStore()
	held, callCount := h.Held(), -h.random.IntN(300)
	fault := listDriveFaults()[[]string{"one I/O error", "failed drive", "empty mount point"}[h.random.IntN(3)]]
	h.downloadThrough(func(call disktest.Call) error {
		if !strings.HasPrefix(call.Path, h.settings.OutputDirectory) {
			return nil
		}
		if callCount++; callCount < 0 {
			return nil
		}
		return fault(call, h.settings.OutputDirectory, callCount)
	})
	h.reopenStore()
	if h.closeStore(); len(h.edits) == 0 && held.Difference(h.Held()).Count() > 0 {
		h.t.Fatalf("%d pieces were lost with the drive", held.Difference(h.Held()).Count())
	}
}
