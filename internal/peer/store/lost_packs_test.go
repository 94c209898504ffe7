package store

import (
	"errors"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"testing"

	"pollen/internal/peer/store/copies"
	"pollen/internal/peer/store/layout"
	"pollen/internal/peer/store/output"
	"pollen/internal/peer/store/purge"
	"pollen/internal/peer/store/takedown"
	"pollen/internal/platform/disk"
	"pollen/internal/platform/disk/disktest"
	"pollen/internal/protocol/embargo"
	"pollen/internal/protocol/manifest"
)

// loseStateAndHiddenFiles is loseState for a state directory inside the output directory.
func (m *member) loseStateAndHiddenFiles() {
	m.loseState()
	requireSuccess(m.t, m.version.Remove(getWrittenListPath(m.version.Location)))
}

// newFormerJuror returns a member that has lost its state and the pack "jury", of which it had pieceCount pieces.
func newFormerJuror(t *testing.T, source *testPack, pieceCount int) *member {
	m := newMember(t, disktest.New(), source)
	m.settings.PackName = "jury"
	m.reopenStore()
	for piece := range pieceCount {
		requireSuccess(t, m.deliverPieces(piece))
	}
	m.closeStore()
	m.settings.StateDirectory += "-new"
	requireSuccess(t, errors.Join(m.version.Remove(filepath.Join(m.version.StateDirectory, layout.OutputFileName)), m.version.MakeDirectory(m.settings.StateDirectory, 0o700)))
	m.expectTakedown(false, false)
	return m
}

// takeDownFilm applies the takedown of the film as a peer with the packs activeNames does, and returns the remaining copies.
func (m *member) takeDownFilm(activeNames ...string) []string {
	requireSuccess(m.t, output.AddLostPacks(m.settings.FS(), m.settings.StateDirectory, m.settings.OutputDirectory, activeNames))
	m.takeDown(m.source.getDigest(filmPath))
	copyPaths, err := m.findCopies()
	if len(activeNames) < 2 || !errors.Is(err, copies.ErrSearchUnfinished) {
		requireSuccess(m.t, err)
	}
	return copyPaths
}

func TestTakedownReachesAPackThatTheMemberHasLeftWithoutItsState(t *testing.T) {
	source := publishDefaultPack(t)
	for _, pieceCount := range []int{9, len(source.pieces)} {
		m := newFormerJuror(t, source, pieceCount)
		m.takeDownFilm("", "jury") // Its Store may yet reuse the files.
		m.expectTakedown(false, false)
		if actual := m.takeDownFilm(""); len(actual) > 0 {
			t.Errorf("copies: actual %q, expected none", actual)
		}
		m.expectTakedown(true, false)
		requireSuccess(t, m.compareFiles(map[string][]byte{"jury/a.srt": source.files["a.srt"]}))
		m.saveFile(path.Join("jury", filmPath), source.files[filmPath])
		if actual := m.takeDownFilm(""); len(actual) != 1 {
			t.Errorf("copies: actual %q, expected the member's own", actual)
		}
	}
}

func TestFilmOfALostPackWithoutHiddenFilesWithholdsTheConfirmation(t *testing.T) {
	source := publishDefaultPack(t)
	m, expected := newFormerJuror(t, source, len(source.pieces)), []string{path.Join("jury", filmPath)}
	requireSuccess(t, m.version.Remove(getWrittenListPath(m.version.Location)))
	if actual := m.takeDownFilm(""); !slices.Equal(actual, expected) {
		t.Errorf("copies: actual %q, expected %q", actual, expected)
	}
}

func TestSearchOfALostPackFindsAConcealedDigestAndSkipsAForbiddenFile(t *testing.T) {
	source, key := publishDefaultPack(t), embargo.Key{1}
	m, expected := newFormerJuror(t, source, len(source.pieces)), []string{path.Join("jury", filmPath)}
	requireSuccess(t, output.AddLostPacks(m.settings.FS(), m.settings.StateDirectory, m.settings.OutputDirectory, nil))
	requireSuccess(t, m.version.Remove(getWrittenListPath(m.version.Location)))
	takedowns := takedown.Set{ID: 1, Digests: []manifest.Digest{source.getDigest(filmPath).Conceal(key)}, Keys: []embargo.Key{key}}
	requireSuccess(t, purge.SetTakedowns(m.settings.FS(), m.settings.StateDirectory, takedowns, nil))
	m.settings.FileSystem = forbiddingDisk{m.settings.FS(), m.version.GetOutputPath("jury/a.srt")}
	if actual, err := m.findCopies(); err != nil || !slices.Equal(actual, expected) {
		t.Errorf("copies: actual %q and %v, expected %q", actual, err, expected)
	}
}

// forbiddingDisk denies the permission to open the file at path.
type forbiddingDisk struct {
	disk.FS
	path string
}

func (d forbiddingDisk) OpenFile(path string, flag int, permissions fs.FileMode) (disk.File, error) {
	if path == d.path {
		return nil, fs.ErrPermission
	}
	return d.FS.OpenFile(path, flag, permissions)
}

func TestSearchOfALostPackResumesWithinALargeFile(t *testing.T) {
	m := newMember(t, disk.OS{}, publishDefaultPack(t))
	m.reopenStore()
	requireSuccess(t, os.Mkdir(m.getPath("jury"), 0o700))
	m.saveFile("jury/own.mov", nil)
	requireSuccess(t, os.Truncate(m.getPath("jury/own.mov"), copies.SearchBatchSize+1))
	requireSuccess(t, output.AddLostPacks(disk.OS{}, m.settings.StateDirectory, m.settings.OutputDirectory, nil))
	m.takeDown(1) // Its size is unknown.
	var finder copies.Finder
	for _, expected := range []error{copies.ErrSearchUnfinished, nil} {
		if _, err := finder.FindCopies(disk.OS{}, m.settings.StateDirectory, m.settings.OutputDirectory); !errors.Is(err, expected) {
			t.Fatalf("error: actual %v, expected %v", err, expected)
		}
	}
}

func TestMoveTakesTheFilesOfALostPack(t *testing.T) {
	source := publishDefaultPack(t)
	m := newFormerJuror(t, source, len(source.pieces))
	requireSuccess(t, output.AddLostPacks(m.settings.FS(), m.settings.StateDirectory, m.settings.OutputDirectory, nil))
	m.settings.PackName = ""
	m.completeVersion(source.publishChange(t, filmPath, nil))
	m.closeStore()
	requireSuccess(t, m.moveOutput(m.settings.OutputDirectory+"-moved"))
	m.takeDown(source.getDigest(filmPath))
	m.expectTakedown(true, false)
}
