package publish_test

import (
	"bytes"
	"cmp"
	"errors"
	"strings"
	"testing"
	"time"

	"pollen/internal/operator/keyrelease"
	"pollen/internal/operator/operatortest"
	"pollen/internal/operator/publish"
	"pollen/internal/operator/takedown"
	"pollen/internal/protocol/manifest"
)

func listUndeclaredPaths(report *manifest.Report) (paths []string) {
	for _, problem := range cmp.Or(report, new(manifest.Report)).Undeclared {
		paths = append(paths, problem.Path)
	}
	return paths
}

func TestCorrectionsKeepFilesUnderTheirEmbargo(t *testing.T) {
	directory, moth := operatortest.InitWithTwoMembers(t), publish.PackOptions{Embargoes: []string{"Moth*"}}
	operatortest.ExpectEmbargoes(t, directory, moth, operatortest.SourceFiles{"a": "clear", "Moth.mkv": "film"}, "Moth.mkv")
	operatortest.ExpectEmbargoes(t, directory, moth, operatortest.SourceFiles{"a": "clear", "Moth.mkv": "film"}, "Moth.mkv")
	if current := directory.Catalog(); current.PackVersion() != 1 || bytes.Contains(current.Signed(), []byte("Moth")) {
		t.Errorf("catalog %q, expected version 1 and no title", current.Signed())
	}
	operatortest.ExpectEmbargoes(t, directory, publish.PackOptions{}, operatortest.SourceFiles{"a": "clear", "M.mkv": "film", "Moth.srt": "added"}, "M.mkv Moth.srt")
	operatortest.ExpectEmbargoes(t, directory, publish.PackOptions{}, operatortest.SourceFiles{"a": "clear", "M.mkv": "new cut", "Moth.srt": "added"}, "M.mkv Moth.srt")
	expectUndeclared(t, directory, publish.PackOptions{}, operatortest.SourceFiles{"a": "clear", "N.mkv": "third cut", "Moth.srt": "added"}, "N.mkv")
	operatortest.ExpectEmbargoes(t, directory, publish.PackOptions{}, operatortest.SourceFiles{"a": "clear", "Moth.srt": "added"}, "Moth.srt")
	operatortest.ExpectEmbargoes(t, directory, publish.PackOptions{Name: "Mistyped"}, operatortest.SourceFiles{"b": "added"}, "Moth.srt Mistyped/b")
	operatortest.ExpectEmbargoes(t, directory, publish.PackOptions{Name: "Mistyped"}, operatortest.SourceFiles{"b": "film"}, "Moth.srt Mistyped/b") // withdrawn contents

	operatortest.RequireNoError(t, keyrelease.EndEmbargo(directory, 1))
	operatortest.ExpectEmbargoes(t, directory, publish.PackOptions{}, operatortest.SourceFiles{"Moth.mkv": "fourth cut", "renamed.srt": "added"}, "renamed.srt Mistyped/b")
	_, err := operatortest.PublishEmbargoed(t, directory, moth, operatortest.SourceFiles{"Moth.mkv": "fifth cut"})
	operatortest.AssertErrorContains(t, err, "has ended")
	moth.ReleaseTime = time.Now().Add(time.Hour)
	operatortest.ExpectEmbargoes(t, directory, moth, operatortest.SourceFiles{"Moth 2.mkv": "sequel"}, "Mistyped/b", "Moth 2.mkv")
}

func TestJoiningAnEmbargoNeedsConfirmationIfNoServerAnswers(t *testing.T) {
	directory := operatortest.InitDirectory(t)
	operatortest.PublishFiles(t, directory, publish.PackOptions{Embargoes: []string{"Moth*"}}, operatortest.SourceFiles{"Moth": "film"})
	for seed, areServersSilent := range []bool{false, true} {
		directory.AreServersSilent = areServersSilent
		if report := operatortest.ExpectEmbargoes(t, directory, newJoiningPack("", 1, publish.AllPaths), operatortest.SourceFiles{"Moth": generateFilm(byte(seed))}, "Moth"); report.MayUseReleasedKey != areServersSilent {
			t.Errorf("actual MayUseReleasedKey %t, expected %t", report.MayUseReleasedKey, areServersSilent)
		}
	}
}

func TestRestoredDirectoryKeepsAnEmbargoAndCanReleaseIt(t *testing.T) {
	original, releaseTime := operatortest.InitWithTwoMembers(t), time.Now().Add(time.Hour)
	backup := operatortest.CopyDirectory(t, original)
	operatortest.ExpectEmbargoes(t, original, publish.PackOptions{Embargoes: []string{"*", "b"}, ReleaseTime: releaseTime}, operatortest.SourceFiles{"a/c": "1", "b": "2"}, "a/c", "b")
	backup.Catalogs.Add(original.Catalog())
	operatortest.RequireNoError(t, operatortest.RecoverAt(backup, time.Now()))
	operatortest.ExpectEmbargoes(t, backup, publish.PackOptions{}, operatortest.SourceFiles{"a/c": "3", "b": "2"}, "a/c", "b")
	operatortest.RequireNoError(t, keyrelease.ScheduleRelease(backup, 2, time.Time{}))
	schedule := keyrelease.NewSchedule(backup)
	for expected, now := range []time.Time{releaseTime.Add(-time.Second), releaseTime} {
		if operatortest.RequireNoError(t, schedule.ReleaseDueKeys(now)); backup.Catalogs.ReleasedKeys().Len() != expected {
			t.Errorf("%d keys are released at %v, expected %d", backup.Catalogs.ReleasedKeys().Len(), now, expected)
		}
	}
}

func TestPublishRefusesAnEmbargoThatWouldNotHold(t *testing.T) {
	directory := operatortest.InitWithTwoMembers(t)
	operatortest.ExpectEmbargoes(t, directory, publish.PackOptions{Embargoes: []string{"banned"}}, operatortest.SourceFiles{"public": "1", "banned": "2"}, "banned")
	plan, err := takedown.NewPlan(directory, []string{"banned"})
	operatortest.RequireNoError(t, errors.Join(err, takedown.Add(directory, plan, time.Time{})))
	unchanged := directory.Catalog()
	directory.Config.Order = []string{"Moth*"}
	for patterns, expected := range map[string]string{
		"Mohh*": "selects no file", "Moth.mkv *.mkv": "selects no file", "public": "already published", "empty": "empty directory",
		"renamed": "taken down", "Moth*": "order pattern", "!Moth": "not a pattern",
	} {
		_, err := operatortest.PublishEmbargoed(t, directory, publish.PackOptions{Embargoes: strings.Fields(patterns)}, operatortest.SourceFiles{"public": "1", "renamed": "2", "Moth.mkv": "3", "empty/": ""})
		operatortest.AssertErrorContains(t, err, expected)
	}
	_, err = operatortest.PublishEmbargoed(t, directory, publish.PackOptions{Embargoes: []string{"moved"}}, operatortest.SourceFiles{"moved": "1"})
	operatortest.AssertErrorContains(t, err, "under another name")
	if !directory.Catalog().IsSame(unchanged) {
		t.Error("a refused publication changed the catalog")
	}
}
