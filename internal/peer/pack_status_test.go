package peer

import (
	"testing"
	"time"

	"pollen/internal/peer/download"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/completion"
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
	if status.addPacks(packs, true, completion.Hours{}); !status.Deadline.Equal(packs[2].Manifest.Deadline) || status.RequiredRate() != 50 {
		t.Errorf("actual rate %v and status %+v, expected 50 until the third deadline", status.RequiredRate(), status)
	}
}

func TestStatusHasTheDeadlineOfAPackThatIsLate(t *testing.T) {
	now := time.Date(2027, 5, 6, 22, 43, 0, 0, time.Local)
	for name, test := range map[string]struct {
		hours         string
		firstDeadline time.Duration
	}{"missed deadline": {"0-24", -time.Second}, "stated hours": {"6pm-11pm", 13 * time.Hour}} {
		var hours completion.Hours
		if err := hours.Set(test.hours); err != nil {
			t.Fatal(err)
		}
		packs := []packProgress{
			{Pack: catalog.Pack{Name: "1", Manifest: manifest.Header{TotalSize: 150e6, Deadline: now.Add(test.firstDeadline)}}},
			{Pack: catalog.Pack{Name: "2", Manifest: manifest.Header{TotalSize: 800e6, Deadline: now.Add(72 * time.Hour)}}},
		}
		status := Status{Time: now}
		if status.addPacks(packs, true, hours); !status.Deadline.Equal(packs[0].Manifest.Deadline) || status.countDueBytes() != 150e6 {
			t.Errorf("%s: actual deadline %s for %d bytes, expected that of the first pack", name, status.Deadline, status.countDueBytes())
		}
	}
}

func TestStatusCountsTheCorrectionsOfAllPacks(t *testing.T) {
	packs := make([]packProgress, 2)
	for index, name := range []string{"Day 1", "Day 2"} {
		packs[index].Name, packs[index].Manifest.Version, packs[index].Correction.ReplacedCount = name, uint64(index+1), 1
	}
	if actual := sumProgress(packs).Correction.ReplacedCount; actual != 2 {
		t.Errorf("replaced files: actual %d, expected 2", actual)
	}
}
