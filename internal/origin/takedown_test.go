package origin

import (
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"pollen/internal/operator/publish"
	"pollen/internal/origin/withdrawal"
	"pollen/internal/peer/originclient"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/manifest"
	"pollen/internal/protocol/wire"
)

func (f *fixture) signTakedown(digests ...manifest.Digest) {
	authority, err := f.directory.LoadAuthority()
	f.checkError(err)
	next := *f.directory.Catalog()
	next.Sequence, next.Takedowns = next.Sequence+1, []catalog.Takedown{{Digests: digests}}
	signed, err := catalog.Sign(authority, next)
	f.checkError(err)
	f.directory.Catalogs.Add(signed)
}

func TestTakenDownFileIsNotGrantedUntilThatIsCancelled(t *testing.T) {
	f := newFixture(t, smallPackSize+4000, "100MB/s", 1)
	file := f.source.Table().Files[1]
	f.signTakedown(file.Digest)
	f.startOrigin(Config{})
	member := f.startMember(1, nil, originclient.Demand{IsStarved: true})
	first, end := f.source.Header().PieceRange(file)
	hasOtherFiles := func(consumer *memoryConsumer) func() bool {
		return func() bool {
			missing := slices.Collect(consumer.CloneHeld().Missing())
			return len(missing) == end-first-2 && missing[0] == first+1 && missing[len(missing)-1] == end-2
		}
	}
	f.waitUntil("the member has all but the pieces that no other file shares", hasOtherFiles(member))
	f.waitUntil("so has a rescued member", hasOtherFiles(f.startMember(2, nil, originclient.Demand{IsStarved: true})))
	if !hasOtherFiles(member)() {
		t.Error("the member was granted a piece of the file")
	}
	f.signTakedown()
	f.waitUntil("the member is complete", member.isComplete)
}

func TestPackThatIsTakenDownNeedsNoSource(t *testing.T) {
	f := newFixture(t, smallPackSize+4000, "100MB/s", 1)
	server, _ := f.startOrigin(Config{})
	f.waitUntil("the pack is served", func() bool { return len(server.listDistributions()) == 1 })
	f.checkError(os.RemoveAll(f.sourcePath))
	d := server.listDistributions()[0]
	hasBothErrors := func() bool {
		return len(d.listDamagedPieces()) > 0 && strings.Contains(server.Status().SourceError, "changed or became unreadable")
	}
	f.waitUntil("the scan and the scrub have failed", hasBothErrors)
	var digests []manifest.Digest
	for _, file := range f.source.Table().Files {
		digests = append(digests, file.Digest)
	}
	slices.Sort(digests)
	f.signTakedown(slices.Compact(digests)...)
	f.waitUntil("the origin reports no source error", func() bool { return server.Status().SourceError == "" })
	if d.scrubPiece(d.header.PieceCount() - 1); d.hasSourceError() {
		t.Errorf("after a scrub: %s", server.Status().SourceError)
	}
	f.signTakedown()
	f.waitUntil("the cancellation needs the source again", hasBothErrors)
}

func TestOnlyThePublicDigestWithdrawsAnEncryptedFile(t *testing.T) {
	f := newFixture(t, smallPackSize, "100MB/s", 1)
	f.writeFile("premiere", smallPackSize)
	source, err := publish.Pack(t.Context(), f.directory, publish.PackOptions{Embargoes: []string{"premiere"}}, f.sourcePath, manifest.BuildOptions{})
	f.checkError(err)
	file := source.Table().Files[4]
	for digest, expected := range map[manifest.Digest]bool{file.Digest: false, file.PublicDigest(): true} {
		if actual := withdrawal.FindPieces(source, []manifest.Digest{digest}).Count() > 0; actual != expected {
			t.Errorf("digest %x of %+v: actual withdrawal %t, expected %t", digest, file, actual, expected)
		}
	}
}

func TestOriginAnnouncesTheTimeOfATakedownInThePack(t *testing.T) {
	f := newFixture(t, smallPackSize, "100MB/s", 1)
	server, _ := f.startOrigin(Config{})
	conn, err := f.openEndpoint(1).Dial(t.Context(), server.Endpoint().Address().String())
	f.checkError(err)
	header := f.source.Header()
	f.checkError(conn.Send(&wire.PackDemand{Content: wire.ContentID(header.ContentID()), MissingCount: 1}))
	f.checkError(conn.SetReadDeadline(time.Now().Add(time.Minute)))
	receiveTakedownTime := func() int64 {
		for {
			message, err := conn.Receive()
			f.checkError(err)
			if status, isStatus := message.(*wire.PackStatus); isStatus {
				return status.TakedownTime
			}
		}
	}
	actual := receiveTakedownTime()
	authority, err := f.directory.LoadAuthority()
	f.checkError(err)
	next, files := *f.directory.Catalog(), f.source.Table().Files
	next.Sequence, next.Takedowns = next.Sequence+1, []catalog.Takedown{
		{ID: 1, Digests: []manifest.Digest{files[1].Digest}, Time: 1000},
		{ID: 2, Digests: []manifest.Digest{files[1].Digest + 1}, Time: 2000}, // of another pack
		{ID: 3, Digests: []manifest.Digest{files[2].Digest}, Time: time.Now().Add(time.Hour).Unix()},
	}
	signed, err := catalog.Sign(authority, next)
	f.checkError(err)
	f.directory.Catalogs.Add(signed)
	for actual == 0 {
		actual = receiveTakedownTime()
	}
	if actual != 1000 {
		t.Errorf("actual time %d, expected 1000", actual)
	}
}
