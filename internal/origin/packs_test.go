package origin

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"pollen/internal/operator/publish"
	"pollen/internal/operator/roster"
	"pollen/internal/origin/superseed"
	"pollen/internal/peer/originclient"
	"pollen/internal/platform/units"
	"pollen/internal/protocol/bitmap"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/manifest"
	"pollen/internal/protocol/wire"
)

// addPack returns the fixture of another pack in the same operator directory.
func (f *fixture) addPack(target publish.PackOptions) *fixture {
	added := &fixture{TB: f.TB, directory: f.directory, sourcePath: f.TempDir()}
	added.writeFile("film", smallPackSize)
	var err error
	added.source, err = publish.Pack(f.Context(), f.directory, target, added.sourcePath, manifest.BuildOptions{Published: time.Now(), Deadline: time.Now().Add(2 * time.Hour)})
	f.checkError(err)
	return added
}

func (f *fixture) findDistribution(server *Origin) *distribution {
	return server.findDistribution(wire.ContentID(f.source.Header().ContentID()))
}

func TestEachPackIsSeededOnceAcrossARestart(t *testing.T) {
	f := newFixture(t, smallPackSize, "100MB/s", 1)
	packs := []*fixture{f, f.addPack(publish.PackOptions{Name: "Day 2"})}
	server, stop := f.startOrigin(Config{})
	first, second := packs[0].startMember(1, nil, originclient.Demand{}), packs[1].startMember(2, nil, originclient.Demand{})
	f.waitUntil("both members have left", func() bool { return first.isComplete() && second.isComplete() && server.Status().SessionCount == 0 })
	f.checkCopies(1.99, 2.01, server)
	stop()
	if server, _ = f.startOrigin(Config{}); server.Status().UnassignedCount != 0 {
		t.Errorf("after a restart: actual %+v, expected no unassigned piece", server.Status())
	}
}

func TestOnlyTheAudienceGetsAPack(t *testing.T) {
	f := newFixture(t, smallPackSize, "200kB/s", 1)
	_, err := roster.SetGroup(f.directory, "jury", roster.Reference("#1"), true)
	f.checkError(err)
	jury := f.addPack(publish.PackOptions{Name: "Jury", Group: "jury"})
	server, _ := f.startOrigin(Config{})
	outsider, juror := jury.startMember(2, nil, originclient.Demand{}), jury.startMember(1, nil, originclient.Demand{})
	f.waitUntil("the juror gets pieces", func() bool { return juror.CloneHeld().Count() > 2 && server.Status().HandshakeCount >= 2 })
	_, err = roster.SetGroup(f.directory, "jury", roster.Reference("#1"), false)
	f.checkError(err)
	f.waitUntil("the former juror is disconnected", func() bool { return server.Status().SessionCount == 0 })
	if actual := outsider.CloneHeld().Count(); actual != 0 || juror.isComplete() {
		t.Errorf("the outsider has %d pieces and the former juror %d, expected none and some", actual, juror.CloneHeld().Count())
	}
}

func TestPacksShareTheAssistLimit(t *testing.T) {
	f := newFixture(t, smallPackSize, "100MB/s", 1)
	f.directory.Config.AssistLimit = units.Volume{Bytes: smallPackSize * 3 / 2}
	other := f.addPack(publish.PackOptions{Name: "Day 2"})
	server, _ := f.startOrigin(Config{Host: unsyncedHost})
	f.waitUntil("the first pack's assist is complete", f.startLateMember().isComplete)
	other.waitForAssistDecision(server, other.startLateMember())
	if actual := server.Status().GrantedBytes[superseed.GrantAssist]; actual != smallPackSize {
		t.Errorf("assist bytes: actual %d, expected only the first pack's %d", actual, smallPackSize)
	}
}

func TestRescueDoesNotWaitForTheFirstCopyOfAnotherPack(t *testing.T) {
	f := newFixture(t, smallPackSize, "100MB/s", 1)
	_, stop := f.startOrigin(Config{})
	f.waitUntil("the first copy is out", f.startMember(1, nil, originclient.Demand{}).isComplete)
	stop()

	later := f.addPack(publish.PackOptions{Name: "Day 2"})
	server, _ := f.startOrigin(Config{Budget: units.Budget{BytesPerSecond: smallPackSize / 10}})
	for member := range identity.MemberID(4) {
		later.startMember(2+member, nil, originclient.Demand{})
	}
	f.waitUntil("the later pack is being seeded", func() bool { return server.Status().GrantedBytes[superseed.GrantSeeding] > smallPackSize/20 })
	held := bitmap.NewFull(f.source.Header().PieceCount())
	held.Clear(1)
	held.Clear(2)
	f.waitUntil("the starved member is complete", f.startMember(6, held, originclient.Demand{IsStarved: true}).isComplete)
	if status := server.Status(); status.UnassignedCount == 0 || status.GrantedBytes[superseed.GrantRescue] == 0 {
		t.Errorf("actual %+v, expected a rescue before the end of the later pack's first copy", status)
	}
}

func TestScrubFindsDamageThatChangesNoTimestamp(t *testing.T) {
	f := newFixture(t, smallPackSize, "100MB/s", 1)
	server, _ := f.startOrigin(Config{})
	d, path := f.findDistribution(server), filepath.Join(f.sourcePath, "film3")
	original, err := os.ReadFile(path)
	f.checkError(err)
	for _, test := range []struct {
		content       []byte
		expectedCount int
	}{{append([]byte{^original[0]}, original[1:]...), 1}, {original, 0}} {
		f.checkError(os.WriteFile(path, test.content, 0o600))
		for piece := range d.header.PieceCount() {
			d.scrubPiece(piece)
		}
		if actual := len(d.listDamagedPieces()); actual != test.expectedCount {
			t.Errorf("actual %d damaged pieces, expected %d", actual, test.expectedCount)
		}
	}
}
