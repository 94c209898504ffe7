package operator

import (
	"strconv"
	"testing"

	"pollen/internal/protocol/catalog"
)

func newHeldPack(name string) PackOptions { return PackOptions{Name: name, Embargoes: []string{"*"}} }

func TestLostRecordBlocksNoUnrelatedHeldPack(t *testing.T) {
	directory := recoverWithoutRecord(t)
	expectEscapes(t, directory, newHeldPack("Day 2"), sourceFiles{"Moth": "B"})
	expectEscapes(t, directory, PackOptions{Name: "Day 2"}, sourceFiles{"Moth": "new cut", "copy": "A"}, "copy")
	expectEscapes(t, directory, PackOptions{Name: "Dat 1"}, sourceFiles{"Dune": "second cut"}, "Dune")
}

func TestMergeUnitesTheDigestsOfAnEmbargo(t *testing.T) {
	for _, areOmitted := range []bool{false, true} {
		original, expected := initDirectory(t), []string{"copy"}
		publishFiles(t, original, newHeldPack("Day 1"), sourceFiles{"Dune": "A"})
		recovered := recoverCopy(t, original, 0)
		if areOmitted { // An earlier release signs without them too.
			expected = []string{"Moth", "copy"}
			signWithoutDigests(t, original)
		}
		publishFiles(t, original, PackOptions{Name: "Day 1"}, sourceFiles{"Dune": "second cut"})
		publishFiles(t, original, PackOptions{Name: "Day 1"}, sourceFiles{"Dune": "third cut"})
		recovered.MinSequence = original.Catalog().Sequence + 1
		_, err := recovered.AddMembers(1)
		requireNoError(t, err)
		recoverFrom(t, recovered, original)
		expectEscapes(t, recovered, newHeldPack("Day 2"), sourceFiles{"Moth": "B", "copy": "second cut"}, expected...)
	}
}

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
		expectedUnnamedCount               int
	}{
		"before the release": {expectedPaths: "Day 3/A.srt Day 3/Tide"},
		"without digests":    {areDigestsOmitted: true, expectedPaths: "Day 3/A.srt Day 3/Tide", expectedUnnamedCount: 2},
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
			report, err := publishEmbargoed(t, backup, target, files)
			requireNoError(t, err)
			if unnamed := ListUnnamedEscapes(report.Escapes, []string{"."}); len(unnamed) != test.expectedUnnamedCount {
				t.Errorf("actual unnamed escapes %v, expected %d", unnamed, test.expectedUnnamedCount)
			}
			expectEmbargoes(t, backup, PackOptions{Name: "Day 5"}, sourceFiles{"Moth": "film"}, test.expectedPaths, "Day 5/Moth")
		})
	}
}

func TestReleasedPatternDoesNotOpenARenamedHeldFilm(t *testing.T) {
	for name, isNewCut := range map[string]bool{"no embargo has digests": false, "new cut of a film with a digest": true} {
		t.Run(name, func(t *testing.T) {
			original, film := initDirectory(t), generateContents(1, 3_000_001)
			backup := copyDirectory(t, original)
			publishFiles(t, original, PackOptions{Embargoes: []string{"*"}}, sourceFiles{"A.srt": "text"})
			signWithoutDigests(t, original)
			publishFiles(t, original, PackOptions{Embargoes: []string{"Tide"}}, sourceFiles{"A.srt": "text", "Tide": film})
			publishFiles(t, original, PackOptions{}, sourceFiles{"A.srt": "corrected text", "Tide": film})
			requireNoError(t, original.ReleaseEmbargo(1))
			files := sourceFiles{"A.srt": "corrected text", "The Tide": film}
			publishFiles(t, original, PackOptions{}, files)
			if isNewCut {
				files["The Tide"] = generateContents(2, len(film))
			} else {
				signWithoutDigests(t, original)
			}
			recoverFrom(t, backup, original)
			expectEscapes(t, backup, PackOptions{}, files, "A.srt", "The Tide")
		})
	}
}

func TestReencryptedSubtitleDoesNotHideAClearHeldFilm(t *testing.T) {
	original, released, held := initDirectory(t), generateContents(1, 3_000_001), generateContents(2, 3_200_001)
	backup := copyDirectory(t, original)
	publishFiles(t, original, PackOptions{Embargoes: []string{"Dune*", "Tide*"}}, sourceFiles{"Dune.de.srt": "text", "Dune.mkv": released, "Tide.mkv": held})
	requireNoError(t, original.ReleaseEmbargo(1))
	files := sourceFiles{"Dune.de.srt": "corrected text", "Dune.mkv": released, "The Tide.mkv": held}
	_, err := publishEmbargoed(t, original, PackOptions{}, files)
	requireNoError(t, err)
	signWithoutDigests(t, original)
	recoverFrom(t, backup, original)
	expectEscapes(t, backup, PackOptions{}, files, "Dune.de.srt", "Dune.mkv", "The Tide.mkv")
}

func TestRenamedCutUnderAnotherEmbargoIsAnEscapeAfterALostCorrection(t *testing.T) {
	film, newCut := generateContents(1, 3_000_001), generateContents(2, 3_000_001)
	for name, test := range map[string]struct {
		filmPath, contents string
		areDigestsOmitted  bool
		expected           []string
	}{
		"unchanged":               {"Tide", film, false, []string{"."}},
		"new cut":                 {"Wave", newCut, false, []string{".", "Wave"}},
		"new cut without digests": {"Wave", newCut, true, []string{"A.srt", "Wave"}},
	} {
		for _, subtitlePath := range []string{"A.srt", "Tide.srt"} { // The second keeps the film's embargo in use.
			t.Run(name+" with "+subtitlePath, func(t *testing.T) {
				original, files := initDirectory(t), sourceFiles{"A.srt": "text", "Tide": film}
				backup := copyDirectory(t, original)
				files[subtitlePath] = "subtitles"
				publishFiles(t, original, PackOptions{Embargoes: []string{"*", "Tide*"}}, files)
				files["A.srt"] = "corrected text"
				if publishFiles(t, original, PackOptions{}, files); test.areDigestsOmitted {
					signWithoutDigests(t, original)
				}
				recoverFrom(t, backup, original)
				delete(files, "Tide")
				files[test.filmPath] = test.contents
				expectEscapes(t, backup, PackOptions{}, files, test.expected...)
			})
		}
	}
}

func TestLostCorrectionOfOneEmbargoWithoutDigestsNeedsOneConfirmation(t *testing.T) {
	original, files := initDirectory(t), sourceFiles{"A.srt": "text", "Tide": generateContents(1, 3_000_001)}
	backup := copyDirectory(t, original)
	publishFiles(t, original, newHeldPack("Day 3"), files)
	publishFiles(t, original, newHeldPack("Day 5"), sourceFiles{"Moth": "film"})
	files["A.srt"] = "corrected text"
	publishFiles(t, original, newHeldPack("Day 3"), files)
	signWithoutDigests(t, original)
	recoverFrom(t, backup, original)
	expectEscapes(t, backup, PackOptions{Name: "Day 3"}, files, ".")
}

func signWithoutDigests(t *testing.T, directory *Directory) {
	t.Helper()
	requireNoError(t, directory.updateCatalog(func(next *catalog.Catalog) error {
		omitEmbargoDigests(next)
		return nil
	}))
}

// This is an expected failure: journal/bug-released-correction-after-recovery.md.
func TestKnownIssueLostCorrectionIsRepublishedWithoutAPatch(t *testing.T) {
	original, files := initDirectory(t), sourceFiles{"A.srt": "text", "Tide": generateContents(1, 3_000_001)}
	backup := copyDirectory(t, original)
	publishFiles(t, original, PackOptions{}, files)
	files["A.srt"] = "corrected text"
	publishFiles(t, original, PackOptions{}, files)
	recoverFrom(t, backup, original)
	report, err := publishEmbargoed(t, backup, PackOptions{}, files)
	if requireNoError(t, err); report.PatchSize != 0 || report.TradedSize != report.Header.TotalSize {
		t.Errorf("PatchSize is %d and TradedSize %d, expected 0 and %d", report.PatchSize, report.TradedSize, report.Header.TotalSize)
	}
}
