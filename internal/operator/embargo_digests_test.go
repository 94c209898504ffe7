package operator

import (
	"strconv"
	"testing"

	"pollen/internal/protocol/catalog"
)

func newHeldPack(name string) PackOptions { return PackOptions{Name: name, Embargoes: []string{"*"}} }

func TestEmbargoHasAllOfItsDigestsOrNone(t *testing.T) {
	directory, files := initDirectory(t), sourceFiles{}
	publishFiles(t, directory, newHeldPack("Day 1"), sourceFiles{"Dune": "A"})
	publishFiles(t, directory, newHeldPack("Day 2"), sourceFiles{"Moth": "B"})
	requireNoError(t, directory.ReleaseEmbargo(1))
	for index := range maxEmbargoDigestCount {
		files[strconv.Itoa(index)] = strconv.Itoa(index)
	}
	publishFiles(t, directory, newHeldPack("Stills"), files)
	expectCounts := func(expectedCounts ...int) {
		t.Helper()
		for index, expectedCount := range expectedCounts {
			if count := len(directory.Catalog().Embargoes[index].Digests); count != expectedCount {
				t.Errorf("embargo %d has %d digests, expected %d", index+1, count, expectedCount)
			}
		}
	}
	expectCounts(1, 1, 0)
	delete(files, "0")
	publishFiles(t, directory, newHeldPack("Posters"), files)
	expectCounts(0, 1, 0, maxEmbargoDigestCount-1)
}

func TestReleasedFilmKeepsItsKeyAfterALostCorrection(t *testing.T) {
	film := generateContents(1, 3_000_001)
	for name, test := range map[string]struct {
		areDigestsOmitted, isReleasedFirst bool
		expectedPaths                      string
	}{
		"before the release": {expectedPaths: "Day 3/A.srt Day 3/Tide"},
		"without digests":    {areDigestsOmitted: true, expectedPaths: "Day 3/A.srt Day 3/Tide"},
		"after the release":  {isReleasedFirst: true, expectedPaths: "Day 3/Tide"},
	} {
		t.Run(name, func(t *testing.T) {
			original, target, files := initDirectory(t), PackOptions{Name: "Day 3"}, sourceFiles{"A.srt": "corrected text", "Tide": film}
			backup := copyDirectory(t, original)
			publishFiles(t, original, newHeldPack("Day 3"), sourceFiles{"A.srt": "text", "Tide": film})
			publishFiles(t, original, newHeldPack("Day 5"), sourceFiles{"Moth": "film"})
			if test.isReleasedFirst {
				requireNoError(t, original.ReleaseEmbargo(1))
			}
			publishFiles(t, original, target, files)
			requireNoError(t, original.ReleaseEmbargo(1))
			if test.areDigestsOmitted {
				signWithoutDigests(t, original)
			}
			recoverFrom(t, backup, original)
			publishFiles(t, backup, target, files)
			expectEmbargoes(t, backup, PackOptions{Name: "Day 5"}, sourceFiles{"Moth": "film"}, test.expectedPaths, "Day 5/Moth")
		})
	}
}

func signWithoutDigests(t *testing.T, directory *Directory) {
	t.Helper()
	requireNoError(t, directory.updateCatalog(func(next *catalog.Catalog) error {
		omitEmbargoDigests(next)
		return nil
	}))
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
