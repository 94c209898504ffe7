package store

import (
	"bytes"
	"errors"
	"testing"

	"pollen/internal/peer/store/layout"
	"pollen/internal/peer/store/purge"
	"pollen/internal/peer/store/selection"
	"pollen/internal/peer/store/space"
	"pollen/internal/peer/store/takedown"
	"pollen/internal/platform/disk/disktest"
	"pollen/internal/protocol/manifest"
)

// startReplacement returns a member that has the table of a correction of "film", and still the former film.
func startReplacement(t *testing.T) (m *member, fileSystem *disktest.FS, former *testPack) {
	former, _ = publishFilm(t)
	fileSystem = disktest.New()
	m = newCompleteMember(t, fileSystem, former)
	m.switchVersion(former.publishChange(t, "film", generateBytes("corrected", deltaFilmSize+1)))
	m.fetchTable()
	m.expectFormerFilm(former, true)
	return m, fileSystem, former
}

func (m *member) expectFormerFilm(former *testPack, expected bool) {
	m.t.Helper()
	data, err := m.readOutput("film")
	if status := m.Status(); bytes.Equal(data, former.files["film"]) != expected || len(status.LockedFiles) > 0 || status.State == Paused {
		m.t.Fatalf("the film has %d bytes, error %v and status %+v; expected the former film: %v", len(data), err, status, expected)
	}
}

func TestReplacedFileKeepsItsPathUntilItsSuccessorIsWhole(t *testing.T) {
	m, fileSystem, former := startReplacement(t)
	for _, size := range []int{0, deltaFilmSize} { // The second is another correction meanwhile.
		if size > 0 {
			m.switchVersion(m.source.publishChange(t, "film", generateBytes("again", size)))
		}
		for piece := range m.Held().Missing() {
			if piece != 5 {
				requireSuccess(t, m.deliverPieces(piece))
			}
		}
		fileSystem.LosePower(nil)
		m.reopenStore()
		requireSuccess(t, m.Flush())
		m.expectFormerFilm(former, true)
	}
	requireSuccess(t, m.deliverPieces(5))
	m.expectState(Complete)
	m.expectOutput(m.source.files)
	m.switchVersion(former.republish(4)) // It has been retained.
	m.expectFetchedCount(0)
}

func TestEditOfAReplacedFileIsKept(t *testing.T) {
	m, _, _ := startReplacement(t)
	m.saveFile("film", []byte("edit"))
	m.completeDownload()
	m.expectOutput(changeFile(m.source.files, layout.GetEditedPath("film", 1), []byte("edit")))
}

func TestReplacedFileLeavesWhenItsSuccessorIsSkippedOrRemoved(t *testing.T) {
	for _, preference := range []selection.Preference{selection.PreferSkip, selection.PreferRemove} {
		m, fileSystem, former := startReplacement(t)
		m.setPreference(preference, "film")
		requireSuccess(t, errors.Join(m.Flush(), m.Flush())) // The deletion waits for an import, and for the next scan.
		m.expectFormerFilm(former, false)
		if path := findBytes(fileSystem, m.settings.OutputDirectory, former.files["film"][500_000:][:64]); (path == "") != (preference == selection.PreferRemove) {
			t.Errorf("%v: the former film is at %q", preference, path)
		}
	}
}

func TestReplacedFileYieldsItsSpace(t *testing.T) {
	m, _, former := startReplacement(t)
	m.limitFreeSpace(deltaFilmSize/2 - space.MinFreeBytes)
	m.reopenStore()
	m.expectFormerFilm(former, false)
	m.completeDownload()
}

func TestTakedownReachesAReplacedFile(t *testing.T) {
	const otherDigest = 1
	for name, test := range map[string]struct {
		namesFilm        bool
		publishedVersion uint64 // when the takedown arrived
		expectsFilm      bool
	}{
		"of the former film":            {true, 1, false},
		"of another, before this":       {false, 1, true},
		"of another, after this change": {false, 2, false},
	} {
		m, fileSystem, former := startReplacement(t)
		digests := []manifest.Digest{otherDigest}
		if test.namesFilm {
			digests[0] = former.Table().Files[0].Digest
		}
		takedowns, err := takedown.Prepare(fileSystem, m.settings.StateDirectory, digests, map[string]uint64{"": test.publishedVersion})
		requireSuccess(t, err)
		requireSuccess(t, purge.SetTakedowns(fileSystem, m.settings.StateDirectory, takedowns, nil))
		requireSuccess(t, errors.Join(m.Flush(), m.Flush()))
		path := findBytes(fileSystem, m.settings.OutputDirectory, former.files["film"][500_000:][:64])
		if actual := m.Status().TakedownsID; actual != takedowns.ID || (path != "") != test.expectsFilm {
			t.Errorf("takedown %s: confirmed %d with the former film at %q, expected %d and a film: %v", name, actual, path, takedowns.ID, test.expectsFilm)
		}
	}
}

func TestReplacedFileKeepsItsPathBesideRetainedPiecesOfItsSuccessor(t *testing.T) {
	m, _, former := startReplacement(t)
	correction := m.source
	requireSuccess(t, m.deliverPieces(5, 6, 7))
	m.completeVersion(former.republish(3))
	m.switchVersion(correction.republish(4))
	m.deliverTable()
	if m.expectFormerFilm(former, true); !m.Held().Has(6) {
		t.Error("the retained piece 6 is not held")
	}
	m.completeDownload()
}
