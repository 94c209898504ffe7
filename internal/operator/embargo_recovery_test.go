package operator

import (
	"testing"
	"time"

	"pollen/internal/protocol/manifest"
)

func newHeldPack(name string) PackOptions { return PackOptions{Name: name, Embargoes: []string{"*"}} }

func TestReleasedFilmKeepsItsKeyAfterALostCorrection(t *testing.T) {
	for _, hasLog := range []bool{false, true} {
		original, target, files := initDirectory(t), PackOptions{Name: "Day 3"}, sourceFiles{"A.srt": "corrected text", "Tide": generateFilm(1)}
		backup := copyDirectory(t, original)
		publishFiles(t, original, newHeldPack("Day 3"), sourceFiles{"A.srt": "text", "Tide": files["Tide"]})
		publishFiles(t, original, newHeldPack("Day 5"), sourceFiles{"Moth": "film"})
		publishFiles(t, original, target, files)
		requireNoError(t, original.ReleaseEmbargo(1))
		if hasLog {
			requireNoError(t, original.RecordReleases())
			recoverWithLog(t, backup, original)
		} else {
			recoverFrom(t, backup, original)
		}
		expectUndeclared(t, backup, target, files)
		expectEmbargoes(t, backup, PackOptions{Name: "Day 5"}, sourceFiles{"Moth": "film"}, "Day 3/A.srt Day 3/Tide", "Day 5/Moth")
		if backup.Catalog().NewestVersion() != 3 || backup.Catalogs.ReleasedKeys().Len() != 1 {
			t.Errorf("hasLog %t: actual %s and %d released keys, expected version 3 and one key", hasLog, backup.Catalog().Describe(), backup.Catalogs.ReleasedKeys().Len())
		}
	}
}

// publishPackedCorrection returns a backup that precedes two versions in the layout of an earlier release, and the files of the second.
func publishPackedCorrection(t *testing.T, original *Directory) (backup *Directory, files sourceFiles) {
	backup, files = copyDirectory(t, original), sourceFiles{"Tide": generateContents(1, 3_000_001)}
	for _, files["A.srt"] = range []string{"text", "corrected text"} {
		_, err := original.Publish(t.Context(), writeSourceFiles(t, files), manifest.BuildOptions{Layout: manifest.Packed, Published: time.Now()})
		requireNoError(t, err)
	}
	return backup, files
}

func TestServersLogRestoresTheRecordOfACorrection(t *testing.T) {
	original := initDirectory(t)
	backup, files := publishPackedCorrection(t, original)
	recoverWithLog(t, backup, original)
	if expectUndeclared(t, backup, PackOptions{}, files); backup.Catalog().PackVersion() != 2 {
		t.Errorf("actual version %d, expected 2", backup.Catalog().PackVersion())
	}
	_, err := backup.BuildPatch(backup.Catalog().ListPacks()[0], 1)
	requireNoError(t, err)
}

func TestLimitPackedCorrectionWithoutAnyLogIsSentAgain(t *testing.T) {
	original := initDirectory(t)
	backup, files := publishPackedCorrection(t, original)
	recoverFrom(t, backup, original)
	report, err := publishEmbargoed(t, backup, PackOptions{}, files)
	if requireNoError(t, err); report.PatchSize != 0 || report.TradedSize != report.Header.TotalSize {
		t.Errorf("PatchSize is %d and TradedSize %d, expected 0 and %d", report.PatchSize, report.TradedSize, report.Header.TotalSize)
	}
}

func TestLostCorrectionKeepsItsVersion(t *testing.T) {
	original, files := initDirectory(t), sourceFiles{"A.srt": "text", "Tide": generateContents(1, 3_000_001)}
	backup := copyDirectory(t, original)
	publishFiles(t, original, PackOptions{}, files)
	files["A.srt"] = "corrected text"
	publishFiles(t, original, PackOptions{}, files)
	recoverFrom(t, backup, original)
	if expectUndeclared(t, backup, PackOptions{}, files); backup.Catalog().PackVersion() != 2 {
		t.Errorf("actual version %d, expected 2", backup.Catalog().PackVersion())
	}
}
