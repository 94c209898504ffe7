package peer

import (
	"testing"
	"time"

	"pollen/internal/peer/download"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/manifest"
	"pollen/internal/protocol/wire"
)

func TestStatusOfSeveralPacksHasTheTightestDeadline(t *testing.T) {
	now := time.Now()
	newPack := func(name string, state wire.MemberState, heldBytes, size, seconds int64) packProgress {
		header := manifest.Header{TotalSize: size, Deadline: now.Add(time.Duration(seconds) * time.Second)}
		return packProgress{Pack: catalog.Pack{Name: name, Manifest: header}, Status: download.Status{State: state, HeldBytes: heldBytes}}
	}
	packs := []packProgress{
		newPack("1", wire.StateComplete, 100, 100, -5), newPack("2", wire.StateDownloading, 0, 100, 10),
		newPack("3", wire.StateStarting, 0, 900, 20), newPack("4", wire.StateStarting, 0, 100, 100),
	}
	for count := 1; count <= len(packs); count++ {
		if actual := sumProgress(packs[:count]).State; (actual == wire.StateComplete) != (count == 1) {
			t.Errorf("%d packs: actual state %v, expected complete only if each is", count, actual)
		}
	}
	status := Status{Time: now, HeldBytes: sumProgress(packs).HeldBytes}
	if status.addPacks(packs, true); !status.Deadline.Equal(packs[2].Manifest.Deadline) || status.RequiredRate() != 50 {
		t.Errorf("actual rate %v and status %+v, expected 50 until the third deadline", status.RequiredRate(), status)
	}
}
