package store

import (
	"testing"

	"pollen/internal/platform/disk/disktest"
)

func TestTakedownAwaitsTheFileTableOnlyForUnidentifiedPieces(t *testing.T) {
	t.Parallel()
	original := publishDefaultPack(t)
	for name, test := range map[string]struct {
		prepare     func(*member)
		awaitsTable bool
	}{
		"correction": {prepare: func(m *member) {
			m.completeDownload()
			m.switchVersion(original.publishChange(t, "new.srt", []byte("text")))
		}},
		"lost state":    {prepare: func(m *member) { m.loseState(); m.reopenStore() }},
		"spooled piece": {func(m *member) { requireSuccess(t, m.deliverPieces(5, 6, 7)) }, true},
	} {
		m := newMember(t, disktest.New(), original)
		m.reopenStore()
		test.prepare(m)
		m.takeDown(original.getDigest(filmPath))
		requireSuccess(t, m.Flush())
		m.expectTakedown(!test.awaitsTable, !test.awaitsTable)
		if actual := m.Status().TakedownsAwaitTable; actual != test.awaitsTable {
			t.Errorf("%s: TakedownsAwaitTable: actual %v, expected %v", name, actual, test.awaitsTable)
		}
		m.deliverTable()
		requireSuccess(t, m.Flush())
		m.expectTakedown(true, true)
	}
}
