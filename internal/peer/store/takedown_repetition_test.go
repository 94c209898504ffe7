package store

import (
	"errors"
	"testing"

	"pollen/internal/peer/store/purge"
	"pollen/internal/peer/store/takedown"
	"pollen/internal/platform/disk/disktest"
	"pollen/internal/protocol/manifest"
)

func TestRepeatedTakedownDeletesACutThatWasWithdrawnSinceTheFirst(t *testing.T) {
	original := publishDefaultPack(t)
	m := newCompleteMember(t, disktest.New(), original)
	takeDownEarlierCut := func(catalogIDs ...uint32) {
		versions := map[string]uint64{m.settings.PackName: m.source.header.Version}
		takedowns, err := takedown.Prepare(m.settings.FS(), m.settings.StateDirectory, []manifest.Digest{7}, versions, catalogIDs...)
		requireSuccess(t, errors.Join(err, purge.SetTakedowns(m.settings.FS(), m.settings.StateDirectory, takedowns, nil), m.Flush()))
	}
	takeDownEarlierCut() // An earlier release stores no IDs.
	m.switchVersion(original.publishChange(t, filmPath, nil))
	m.fetchSelection()
	for _, catalogID := range []uint32{1, 1, 2} {
		takeDownEarlierCut(catalogID)
		m.expectTakedown(catalogID == 2, true)
	}
}
