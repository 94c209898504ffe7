package operator

import (
	"strings"
	"testing"
	"time"
)

// recoverFrom gives backup the catalog and the released keys of original, as a server would.
func recoverFrom(t *testing.T, backup, original *Directory) {
	t.Helper()
	backup.Catalogs.Add(original.Catalog())
	requireNoError(t, backup.Catalogs.AcceptReleasedKeys(original.Catalogs.ReleasedKeys().Signed()))
	requireNoError(t, backup.recoverAt(time.Now()))
}

func TestPublishNeverChangesASignedReleaseTime(t *testing.T) {
	directory, firstTime := initWithTwoMembers(t), time.Now().Add(time.Hour)
	target := PackOptions{Embargoes: []string{"Moth*"}, ReleaseTime: firstTime}
	expectEmbargoes(t, directory, target, sourceFiles{"Moth": "film", "a": "1"}, "Moth")
	expectEmbargoes(t, directory, target, sourceFiles{"Moth": "film", "a": "2"}, "Moth")
	for _, changedTime := range []time.Time{{}, firstTime.Add(time.Hour), firstTime.Add(-time.Minute)} {
		requireNoError(t, directory.ScheduleRelease(1, changedTime))
		expected := directory.Catalog().Embargoes[0].Time
		_, err := publishEmbargoed(t, directory, target, sourceFiles{"Moth": "film", "a": "3"})
		if assertErrorContains(t, err, "omit --release-at"); directory.Catalog().Embargoes[0].Time != expected {
			t.Errorf("actual release time %d, expected %d", directory.Catalog().Embargoes[0].Time, expected)
		}
	}
}

func TestRepeatedPatternKeepsItsPrecedence(t *testing.T) {
	directory, files := initWithTwoMembers(t), sourceFiles{"Moth.mkv": "film"}
	expectEmbargoes(t, directory, PackOptions{Embargoes: []string{"Moth*"}}, files, "Moth.mkv")
	files["Moth.srt"], files["Dune.srt"] = "1", "2"
	expectEmbargoes(t, directory, PackOptions{Embargoes: []string{"*.srt", "Moth*"}}, files, "Moth.mkv Moth.srt", "Dune.srt")
	files["Moth.de.srt"] = "3"
	expectUndeclared(t, directory, PackOptions{Embargoes: []string{"Moth*", "*.srt"}}, files, "Moth.de.srt")
	expectEmbargoes(t, directory, newJoiningPack("", 1, "Moth.de.srt"), files, "Moth.de.srt Moth.mkv Moth.srt", "Dune.srt")
}

func TestClockAloneEndsNoEmbargo(t *testing.T) {
	for _, areServersSilent := range []bool{false, true} {
		directory := initWithTwoMembers(t)
		expectEmbargoes(t, directory, PackOptions{Embargoes: []string{"Moth*"}, ReleaseTime: time.Now().Add(-time.Hour)}, sourceFiles{"Moth": "film"}, "Moth")
		directory.AreServersSilent = areServersSilent
		expectEmbargoes(t, directory, PackOptions{}, sourceFiles{"Moth": "new cut", "Moth.srt": "text"}, "Moth Moth.srt")
	}
}

func TestEmptiedDirectoryKeepsItsNameHidden(t *testing.T) {
	directory := initWithTwoMembers(t)
	expectEmbargoes(t, directory, PackOptions{Embargoes: []string{"*.mkv"}}, sourceFiles{"Moth/film.mkv": "film", "a": "1"}, "Moth/film.mkv")
	_, err := publishEmbargoed(t, directory, PackOptions{}, sourceFiles{"Moth/": "", "a": "1"})
	assertErrorContains(t, err, `would reveal the name "Moth"`)
}

func TestReplacedCiphertextCountsAsLost(t *testing.T) {
	for _, isReleased := range []bool{false, true} {
		directory, film := initWithTwoMembers(t), strings.Repeat("film", 1<<18)
		expectEmbargoes(t, directory, PackOptions{Embargoes: []string{"Moth"}}, sourceFiles{"Moth": film + "1"}, "Moth")
		if isReleased {
			requireNoError(t, directory.ReleaseEmbargo(1))
		}
		report, err := publishEmbargoed(t, directory, PackOptions{}, sourceFiles{"Moth": film + "2"})
		if requireNoError(t, err); report.LostSize != int64(len(film)+1) {
			t.Errorf("isReleased %t: actual LostSize %d, expected %d", isReleased, report.LostSize, len(film)+1)
		}
	}
}

func TestRecoveredPackKeepsItsVersionAfterTheRelease(t *testing.T) {
	original, files := initWithTwoMembers(t), sourceFiles{"Moth": "film", "a": "1"}
	backup := copyDirectory(t, original)
	expectEmbargoes(t, original, PackOptions{Embargoes: []string{"Moth"}}, files, "Moth")
	requireNoError(t, original.ReleaseEmbargo(1))
	recoverFrom(t, backup, original)
	if expectEmbargoes(t, backup, PackOptions{}, files, "Moth"); backup.Catalog().PackVersion() != 1 {
		t.Errorf("actual version %d, expected 1", backup.Catalog().PackVersion())
	}
}

func TestEmbargoRefusesAFileOfATableWithoutDigests(t *testing.T) {
	directory := initWithTwoMembers(t)
	publishWithoutDigests(t, directory, "film", "content")

	target := PackOptions{Embargoes: []string{"film"}}
	_, err := publishEmbargoed(t, directory, target, sourceFiles{"film": "content"})
	assertErrorContains(t, err, "already published")
	expectEmbargoes(t, directory, target, sourceFiles{"film": "a new cut"}, "film")
}

func TestLostGroupPackNeedsTheAudienceOfANewPack(t *testing.T) {
	original := initWithTwoMembers(t)
	expectMembers(t, 1)(original.SetGroup("jury", Reference("#1"), true))
	backup := copyDirectory(t, original)
	requireNoError(t, publishFile(t, original, PackOptions{Name: "Screeners", Group: "jury"}, "a.mkv", 1))
	recoverFrom(t, backup, original)
	assertErrorContains(t, publishFile(t, backup, PackOptions{Name: "Screners"}, "a.mkv", 1), `only for group "jury"`)
	requireNoError(t, publishFile(t, backup, PackOptions{Name: "Day 1", Group: Everybody}, "b.mkv", 1))
	checkPacks(t, backup, 2, "Day 1")
}
