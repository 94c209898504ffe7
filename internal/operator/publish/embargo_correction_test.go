package publish_test

import (
	"strings"
	"testing"
	"time"

	"pollen/internal/operator/keyrelease"
	"pollen/internal/operator/operatortest"
	"pollen/internal/operator/publish"
	"pollen/internal/operator/roster"
)

func TestPublishNeverChangesASignedReleaseTime(t *testing.T) {
	directory, firstTime := operatortest.InitWithTwoMembers(t), time.Now().Add(time.Hour)
	target := publish.PackOptions{Embargoes: []string{"Moth*"}, ReleaseTime: firstTime}
	operatortest.ExpectEmbargoes(t, directory, target, operatortest.SourceFiles{"Moth": "film", "a": "1"}, "Moth")
	operatortest.ExpectEmbargoes(t, directory, target, operatortest.SourceFiles{"Moth": "film", "a": "2"}, "Moth")
	for _, changedTime := range []time.Time{{}, firstTime.Add(time.Hour), firstTime.Add(-time.Minute)} {
		operatortest.RequireNoError(t, keyrelease.ScheduleRelease(directory, 1, changedTime))
		expected := directory.Catalog().Embargoes[0].Time
		_, err := operatortest.PublishEmbargoed(t, directory, target, operatortest.SourceFiles{"Moth": "film", "a": "3"})
		if operatortest.AssertErrorContains(t, err, "omit --release-at"); directory.Catalog().Embargoes[0].Time != expected {
			t.Errorf("actual release time %d, expected %d", directory.Catalog().Embargoes[0].Time, expected)
		}
	}
}

func TestRepeatedPatternKeepsItsPrecedence(t *testing.T) {
	directory, files := operatortest.InitWithTwoMembers(t), operatortest.SourceFiles{"Moth.mkv": "film"}
	operatortest.ExpectEmbargoes(t, directory, publish.PackOptions{Embargoes: []string{"Moth*"}}, files, "Moth.mkv")
	files["Moth.srt"], files["Dune.srt"] = "1", "2"
	operatortest.ExpectEmbargoes(t, directory, publish.PackOptions{Embargoes: []string{"*.srt", "Moth*"}}, files, "Moth.mkv Moth.srt", "Dune.srt")
	files["Moth.de.srt"] = "3"
	expectUndeclared(t, directory, publish.PackOptions{Embargoes: []string{"Moth*", "*.srt"}}, files, "Moth.de.srt")
	operatortest.ExpectEmbargoes(t, directory, newJoiningPack("", 1, "Moth.de.srt"), files, "Moth.de.srt Moth.mkv Moth.srt", "Dune.srt")
}

func TestClockAloneEndsNoEmbargo(t *testing.T) {
	for _, areServersSilent := range []bool{false, true} {
		directory := operatortest.InitWithTwoMembers(t)
		operatortest.ExpectEmbargoes(t, directory, publish.PackOptions{Embargoes: []string{"Moth*"}, ReleaseTime: time.Now().Add(-time.Hour)}, operatortest.SourceFiles{"Moth": "film"}, "Moth")
		directory.AreServersSilent = areServersSilent
		operatortest.ExpectEmbargoes(t, directory, publish.PackOptions{}, operatortest.SourceFiles{"Moth": "new cut", "Moth.srt": "text"}, "Moth Moth.srt")
	}
}

func TestEmptiedDirectoryKeepsItsNameHidden(t *testing.T) {
	directory := operatortest.InitWithTwoMembers(t)
	operatortest.ExpectEmbargoes(t, directory, publish.PackOptions{Embargoes: []string{"*.mkv"}}, operatortest.SourceFiles{"Moth/film.mkv": "film", "a": "1"}, "Moth/film.mkv")
	_, err := operatortest.PublishEmbargoed(t, directory, publish.PackOptions{}, operatortest.SourceFiles{"Moth/": "", "a": "1"})
	operatortest.AssertErrorContains(t, err, `would reveal the name "Moth"`)
}

func TestReplacedCiphertextCountsAsLost(t *testing.T) {
	for _, isReleased := range []bool{false, true} {
		directory, film := operatortest.InitWithTwoMembers(t), strings.Repeat("film", 1<<18)
		operatortest.ExpectEmbargoes(t, directory, publish.PackOptions{Embargoes: []string{"Moth"}}, operatortest.SourceFiles{"Moth": film + "1"}, "Moth")
		if isReleased {
			operatortest.RequireNoError(t, keyrelease.EndEmbargo(directory, 1))
		}
		report, err := operatortest.PublishEmbargoed(t, directory, publish.PackOptions{}, operatortest.SourceFiles{"Moth": film + "2"})
		if operatortest.RequireNoError(t, err); report.LostSize != int64(len(film)+1) {
			t.Errorf("isReleased %t: actual LostSize %d, expected %d", isReleased, report.LostSize, len(film)+1)
		}
	}
}

func TestRecoveredPackKeepsItsVersionAfterTheRelease(t *testing.T) {
	original, files := operatortest.InitWithTwoMembers(t), operatortest.SourceFiles{"Moth": "film", "a": "1"}
	backup := operatortest.CopyDirectory(t, original)
	operatortest.ExpectEmbargoes(t, original, publish.PackOptions{Embargoes: []string{"Moth"}}, files, "Moth")
	operatortest.RequireNoError(t, keyrelease.EndEmbargo(original, 1))
	operatortest.RecoverFrom(t, backup, original)
	if operatortest.ExpectEmbargoes(t, backup, publish.PackOptions{}, files, "Moth"); backup.Catalog().PackVersion() != 1 {
		t.Errorf("actual version %d, expected 1", backup.Catalog().PackVersion())
	}
}

func TestEmbargoRefusesAFileOfATableWithoutDigests(t *testing.T) {
	directory := operatortest.InitWithTwoMembers(t)
	operatortest.PublishWithoutDigests(t, directory, "film", "content")

	target := publish.PackOptions{Embargoes: []string{"film"}}
	_, err := operatortest.PublishEmbargoed(t, directory, target, operatortest.SourceFiles{"film": "content"})
	operatortest.AssertErrorContains(t, err, "already published")
	operatortest.ExpectEmbargoes(t, directory, target, operatortest.SourceFiles{"film": "a new cut"}, "film")
}

func TestLostGroupPackNeedsTheAudienceOfANewPack(t *testing.T) {
	original := operatortest.InitWithTwoMembers(t)
	operatortest.ExpectMembers(t, 1)(roster.SetGroup(original, "jury", roster.Reference("#1"), true))
	backup := operatortest.CopyDirectory(t, original)
	operatortest.RequireNoError(t, publishFile(t, original, publish.PackOptions{Name: "Screeners", Group: "jury"}, "a.mkv", 1))
	operatortest.RecoverFrom(t, backup, original)
	operatortest.AssertErrorContains(t, publishFile(t, backup, publish.PackOptions{Name: "Screners"}, "a.mkv", 1), `only for group "jury"`)
	operatortest.RequireNoError(t, publishFile(t, backup, publish.PackOptions{Name: "Day 1", Group: roster.Everybody}, "b.mkv", 1))
	checkPacks(t, backup, 2, "Day 1")
}
