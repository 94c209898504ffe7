package store

import (
	"testing"

	"pollen/internal/platform/disk/disktest"
)

func TestTakedownAwaitsOnlyTheFileTable(t *testing.T) {
	t.Parallel()
	original := publishDefaultPack(t)
	for _, isCorrected := range []bool{false, true} {
		m := newCompleteMember(t, disktest.New(), original)
		if isCorrected {
			m.switchVersion(original.publishChange(t, "new.srt", []byte("text")))
		} else {
			m.loseStateAndHiddenFiles()
			m.reopenStore()
		}
		m.takeDown(original.getDigest(filmPath))
		for _, hasTable := range []bool{false, true} {
			if hasTable {
				m.deliverTable()
			}
			requireSuccess(t, m.Flush())
			m.expectTakedown(isCorrected || hasTable, hasTable)
			if actual := m.Status().TakedownsAwaitTable; actual == hasTable {
				t.Errorf("TakedownsAwaitTable: actual %v, expected %v", actual, !hasTable)
			}
		}
	}
}
