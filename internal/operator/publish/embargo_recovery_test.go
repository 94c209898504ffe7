package publish_test

import (
	"testing"
	"time"

	"pollen/internal/operator"
	"pollen/internal/operator/keyrelease"
	"pollen/internal/operator/operatortest"
	"pollen/internal/operator/publish"
	"pollen/internal/protocol/manifest"
)

func newHeldPack(name string) publish.PackOptions {
	return publish.PackOptions{Name: name, Embargoes: []string{"*"}}
}

func TestReleasedFilmKeepsItsKeyAfterALostCorrection(t *testing.T) {
	for _, hasLog := range []bool{false, true} {
		original, target, files := operatortest.InitDirectory(t), publish.PackOptions{Name: "Day 3"}, operatortest.SourceFiles{"A.srt": "corrected text", "Tide": generateFilm(1)}
		backup := operatortest.CopyDirectory(t, original)
		operatortest.PublishFiles(t, original, newHeldPack("Day 3"), operatortest.SourceFiles{"A.srt": "text", "Tide": files["Tide"]})
		operatortest.PublishFiles(t, original, newHeldPack("Day 5"), operatortest.SourceFiles{"Moth": "film"})
		operatortest.PublishFiles(t, original, target, files)
		operatortest.RequireNoError(t, keyrelease.EndEmbargo(original, 1))
		if hasLog {
			operatortest.RequireNoError(t, keyrelease.RecordReleases(original))
			operatortest.RecoverWithLog(t, backup, original)
		} else {
			operatortest.RecoverFrom(t, backup, original)
		}
		expectUndeclared(t, backup, target, files)
		operatortest.ExpectEmbargoes(t, backup, publish.PackOptions{Name: "Day 5"}, operatortest.SourceFiles{"Moth": "film"}, "Day 3/A.srt Day 3/Tide", "Day 5/Moth")
		if backup.Catalog().NewestVersion() != 3 || backup.Catalogs.ReleasedKeys().Len() != 1 {
			t.Errorf("hasLog %t: actual %s and %d released keys, expected version 3 and one key", hasLog, backup.Catalog().Describe(), backup.Catalogs.ReleasedKeys().Len())
		}
	}
}

// publishPackedCorrection returns a backup that precedes two versions in the layout of an earlier release, and the files of the second.
func publishPackedCorrection(t *testing.T, original *operator.Directory) (backup *operator.Directory, files operatortest.SourceFiles) {
	backup, files = operatortest.CopyDirectory(t, original), operatortest.SourceFiles{"Tide": operatortest.GenerateContents(1, 3_000_001)}
	for _, files["A.srt"] = range []string{"text", "corrected text"} {
		_, err := publish.DefaultPack(t.Context(), original, operatortest.WriteSourceFiles(t, files), manifest.BuildOptions{Layout: manifest.Packed, Published: time.Now()})
		operatortest.RequireNoError(t, err)
	}
	return backup, files
}

func TestServersLogRestoresTheRecordOfACorrection(t *testing.T) {
	original := operatortest.InitDirectory(t)
	backup, files := publishPackedCorrection(t, original)
	operatortest.RecoverWithLog(t, backup, original)
	if expectUndeclared(t, backup, publish.PackOptions{}, files); backup.Catalog().PackVersion() != 2 {
		t.Errorf("actual version %d, expected 2", backup.Catalog().PackVersion())
	}
	_, err := backup.BuildPatch(backup.Catalog().ListPacks()[0], 1)
	operatortest.RequireNoError(t, err)
}

func TestKnownIssuePackedCorrectionWithoutAnyLogIsSentAgain(t *testing.T) {
	original := operatortest.InitDirectory(t)
	backup, files := publishPackedCorrection(t, original)
	operatortest.RecoverFrom(t, backup, original)
	report, err := operatortest.PublishEmbargoed(t, backup, publish.PackOptions{}, files)
	if operatortest.RequireNoError(t, err); report.PatchSize != 0 || report.TradedSize != report.Header.TotalSize {
		t.Errorf("PatchSize is %d and TradedSize %d, expected 0 and %d", report.PatchSize, report.TradedSize, report.Header.TotalSize)
	}
}

func TestLostCorrectionKeepsItsVersion(t *testing.T) {
	original, files := operatortest.InitDirectory(t), operatortest.SourceFiles{"A.srt": "text", "Tide": operatortest.GenerateContents(1, 3_000_001)}
	backup := operatortest.CopyDirectory(t, original)
	operatortest.PublishFiles(t, original, publish.PackOptions{}, files)
	files["A.srt"] = "corrected text"
	operatortest.PublishFiles(t, original, publish.PackOptions{}, files)
	operatortest.RecoverFrom(t, backup, original)
	if expectUndeclared(t, backup, publish.PackOptions{}, files); backup.Catalog().PackVersion() != 2 {
		t.Errorf("actual version %d, expected 2", backup.Catalog().PackVersion())
	}
}

func TestNewContentsNeedTheirPathWhileAHeldFilmsRecordIsLost(t *testing.T) {
	original, film := operatortest.InitDirectory(t), generateFilm(1)
	backup := operatortest.CopyDirectory(t, original)
	operatortest.PublishFiles(t, original, newHeldPack("Day 3"), operatortest.SourceFiles{"Moth": film})
	operatortest.RecoverFrom(t, backup, original)
	for _, target := range []publish.PackOptions{{Name: "Awards", Embargoes: []string{"Winner"}}, {Name: "Awards", OutsidePaths: []string{publish.AllPaths}}} {
		_, _, err := operatortest.PublishDeclared(t, backup, target, operatortest.SourceFiles{"Winner": film})
		operatortest.AssertErrorContains(t, err, `"Winner" may be a copy of a file of embargo 1`)
	}
	operatortest.ExpectEmbargoes(t, backup, publish.PackOptions{Name: "Day 3"}, operatortest.SourceFiles{"Moth": film}, "Day 3/Moth")
	_, _, err := operatortest.PublishDeclared(t, backup, newHeldPack("Awards"), operatortest.SourceFiles{"Winner": generateFilm(2)})
	operatortest.RequireNoError(t, err)
}
