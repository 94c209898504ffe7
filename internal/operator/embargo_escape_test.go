package operator

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/manifest"
)

func expectEscapes(t *testing.T, directory *Directory, target PackOptions, files sourceFiles, expected ...string) []manifest.PathProblem {
	t.Helper()
	report, err := publishEmbargoed(t, directory, target, files)
	if requireNoError(t, err); !slices.Equal(listEscapePaths(report), expected) {
		t.Errorf("pack %q: actual escapes %v, expected %q", target.Name, report.Escapes, expected)
	}
	return report.Escapes
}

func generateContents(seed byte, size int) string {
	contents := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(contents) // It never fails.
	return string(contents)
}

func TestLostRecordOfAnyPackMayHaveFilesOfAnEmbargo(t *testing.T) {
	for name, test := range map[string]struct {
		pack     string
		files    sourceFiles
		expected []string
	}{
		"same path":  {"Screeners", sourceFiles{"Moth": "new cut", "x": "1"}, nil},
		"other path": {"Screeners", sourceFiles{"Feature": "new cut", "x": "1"}, []string{"Feature"}},
		"third pack": {"Day 6", sourceFiles{"Feature": "new cut"}, []string{"Feature"}},
		"third cut":  {"Day 6", sourceFiles{"Feature": "third cut"}, []string{"."}},
	} {
		t.Run(name, func(t *testing.T) {
			original, screeners := initDirectory(t), PackOptions{Name: "Screeners"}
			publishFiles(t, original, PackOptions{Name: "Day 5", Embargoes: []string{"Moth"}}, sourceFiles{"Moth": "film"})
			publishFiles(t, original, screeners, sourceFiles{"Moth": "film", "x": "1"})
			backup := copyDirectory(t, original)
			publishFiles(t, original, screeners, sourceFiles{"Moth": "new cut", "x": "1"})
			recoverFrom(t, backup, original)
			if expectEscapes(t, backup, PackOptions{Name: test.pack}, test.files, test.expected...); test.expected == nil {
				expectEmbargoes(t, backup, screeners, test.files, "Day 5/Moth Screeners/Moth")
			}
		})
	}
}

func TestNewCutAtAWithdrawnPathStaysUnderItsEmbargo(t *testing.T) {
	directory := initDirectory(t)
	publishFiles(t, directory, PackOptions{Embargoes: []string{"Moth"}}, sourceFiles{"Moth": "film", "x": "1"})
	expectEmbargoes(t, directory, PackOptions{}, sourceFiles{"Closing": "film", "x": "1"}, "Closing")
	expectEmbargoes(t, directory, PackOptions{}, sourceFiles{"x": "1"}, "")
	expectEmbargoes(t, directory, PackOptions{}, sourceFiles{"Closing": "new cut", "x": "1"}, "Closing")
}

func TestClearFileInAHiddenDirectoryIsAnEscape(t *testing.T) {
	directory := initDirectory(t)
	publishFiles(t, directory, PackOptions{Embargoes: []string{"Moth"}}, sourceFiles{"Moth/1": "film", "x": "1"})
	expectEscapes(t, directory, PackOptions{}, sourceFiles{"The Moth/1": "film", "x": "1"})
	expectEscapes(t, directory, PackOptions{}, sourceFiles{"The Moth/1": "film", "The Moth/2": "sequel", "x": "1", "y": "2"}, "The Moth/2")
}

func TestNewPatternTakesNoFileOfALostRecord(t *testing.T) {
	original := initDirectory(t)
	backup := copyDirectory(t, original)
	publishFiles(t, original, PackOptions{Embargoes: []string{"Moth*"}}, sourceFiles{"Moth.mkv": "film"})
	recoverFrom(t, backup, original)
	expectEscapes(t, backup, PackOptions{Embargoes: []string{"*.mkv"}}, sourceFiles{"Dune.mkv": "other", "Moth.mkv": "film"}, "Dune.mkv", "Moth.mkv")
}

func TestMistypedPackIsRecognizedByItsClearFiles(t *testing.T) {
	directory := initDirectory(t)
	publishFiles(t, directory, PackOptions{Name: "Day 5", Embargoes: []string{"Moth*"}}, sourceFiles{"Moth": "film", "a": "1", "b": "2"})
	expectEscapes(t, directory, PackOptions{Name: "Day5"}, sourceFiles{"Moth": "new cut", "a": "1", "c": "3"}, "Moth")
	expectEscapes(t, directory, PackOptions{Name: "Dya 5"}, sourceFiles{"Moth 2": "third cut", "a": "1", "b": "2", "d": "4"}, "Moth 2")
	expectEscapes(t, directory, PackOptions{Name: "Day 6"}, sourceFiles{"Mother": "unrelated", "a": "1"})
}

func TestMistypedPackIsRecognizedByItsSourceDirectory(t *testing.T) {
	directory, film := initWithTwoMembers(t), writeTemporaryFile(t, "Moth", "film")
	var report *manifest.Report
	publishCut := func(target PackOptions) error {
		requireNoError(t, os.WriteFile(film, []byte("cut for "+target.Name), 0o600))
		_, err := directory.PublishPack(t.Context(), target, filepath.Dir(film), manifest.BuildOptions{Review: func(reviewed *manifest.Report) error {
			report = reviewed
			return nil
		}})
		return err
	}
	expectMembers(t, 1)(directory.SetGroup("jury", Reference("#1"), true))
	publishFiles(t, directory, PackOptions{}, sourceFiles{"x": "1"})
	requireNoError(t, publishCut(PackOptions{Name: "Screeners", Group: "jury", Embargoes: []string{"*"}}))
	for _, name := range []string{"Screners", ""} {
		assertErrorContains(t, publishCut(PackOptions{Name: name}), `only for group "jury"`)
		if !slices.Equal(listEscapePaths(report), []string{"Moth"}) {
			t.Errorf("pack %q: actual escapes %v, expected Moth", name, report.Escapes)
		}
	}
	requireNoError(t, publishCut(PackOptions{Name: "Screeners"}))
}

func TestLostCorrectionNeedsOneConfirmation(t *testing.T) {
	const size = 3_000_001
	feature, secret := generateContents(1, size), generateContents(2, size)
	for name, test := range map[string]struct {
		files    sourceFiles
		expected []string
	}{
		"unchanged": {sourceFiles{"Moth 2": secret, "Other": feature}, []string{"."}},
		"exchanged": {sourceFiles{"Moth 2": feature, "Other": secret}, []string{"Other"}},
		"renamed":   {sourceFiles{"Near 2": secret, "Other": feature}, []string{"Near 2", "Other"}},
	} {
		t.Run(name, func(t *testing.T) {
			original := initDirectory(t)
			backup := copyDirectory(t, original)
			publishFiles(t, original, PackOptions{Embargoes: []string{"Moth*"}}, sourceFiles{"Moth": "film", "Moth 2": secret, "Other": feature})
			publishFiles(t, original, PackOptions{}, sourceFiles{"Moth 2": secret, "Other": feature})
			recoverFrom(t, backup, original)
			if expectEscapes(t, backup, PackOptions{}, test.files, test.expected...); backup.Catalog().PackVersion() == 2 {
				t.Error("the version is still 2, expected another layout")
			}
		})
	}
}

func TestEmbargoWithoutAKnownFileNeedsOneConfirmation(t *testing.T) {
	original := initDirectory(t)
	backup := copyDirectory(t, original)
	publishFiles(t, original, PackOptions{Embargoes: []string{"Moth"}}, sourceFiles{"Moth": "film", "x": "1"})
	publishFiles(t, original, PackOptions{}, sourceFiles{"x": "1"})
	recoverFrom(t, backup, original)
	expectEscapes(t, backup, PackOptions{}, sourceFiles{"x": "1"})
	escapes := expectEscapes(t, backup, PackOptions{Name: "Day 6"}, sourceFiles{"a": "2", "b": "3"}, ".")
	if unnamed := ListUnnamedEscapes(escapes, []string{"."}); len(unnamed) > 0 {
		t.Errorf("actual unnamed escapes %v, expected none", unnamed)
	}
}

// publishWithoutDigests publishes the default pack with a table of format 1.
func publishWithoutDigests(t *testing.T, directory *Directory, name, contents string) {
	t.Helper()
	built, err := manifest.Build(t.Context(), filepath.Dir(writeTemporaryFile(t, name, contents)), manifest.BuildOptions{})
	requireNoError(t, err)
	source, err := built.RemoveDigests()
	requireNoError(t, err)
	requireNoError(t, directory.writePackRecord(packRecord{FormatVersion: packFormatVersion, Header: source.Header(), Table: source.Table().Encode()}))
	requireNoError(t, directory.updateCatalog(func(next *catalog.Catalog) error {
		next.Manifest = new(source.Header())
		return nil
	}))
}

func TestPublicFileStaysClearIfAnEmbargoHasACopy(t *testing.T) {
	for _, hasDigests := range []bool{true, false} {
		directory := initDirectory(t)
		if hasDigests {
			publishFiles(t, directory, PackOptions{}, sourceFiles{"logo": "image"})
		} else {
			publishWithoutDigests(t, directory, "logo", "image")
		}
		publishFiles(t, directory, PackOptions{Name: "Day 3", Embargoes: []string{"*"}}, sourceFiles{"Moth": "film", "logo": "image"})
		expectEscapes(t, directory, PackOptions{}, sourceFiles{"logo": "image"})
		for _, files := range []sourceFiles{{"logo": "image", "x": "1"}, {"x": "1"}, {"logo": "image", "x": "1"}, {"renamed": "image", "x": "1"}} {
			expectEmbargoes(t, directory, PackOptions{}, files, "Day 3/Moth Day 3/logo")
		}
	}
}

func TestEmbargoAcceptsAnEmptyFileAfterATakedownOfAnother(t *testing.T) {
	directory := initDirectory(t)
	publishFiles(t, directory, PackOptions{Name: "Day 1"}, sourceFiles{"film": "A", "empty": ""})
	takeDown(t, directory, "Day 1", time.Time{})
	expectEmbargoes(t, directory, PackOptions{Name: "Day 2", Embargoes: []string{"*"}}, sourceFiles{"marker": "", "x": "B"}, "Day 2/marker Day 2/x")
}

func TestMistypedPackIsRecognizedByItsName(t *testing.T) {
	directory := initDirectory(t)
	publishFiles(t, directory, PackOptions{Name: "Day 5", Embargoes: []string{"*"}}, sourceFiles{"Feature": generateContents(1, 1000), "Short": "film"})
	expectEscapes(t, directory, PackOptions{Name: "day-5"}, sourceFiles{"Short": "new cut"}, "Short")
	expectEscapes(t, directory, PackOptions{Name: "Day 6"}, sourceFiles{"Short": "another film"})
}

func TestNewCutBesideItsHeldSubtitlesIsAnEscape(t *testing.T) {
	for _, name := range []string{"Day 05", ""} {
		directory := initDirectory(t)
		publishFiles(t, directory, PackOptions{Name: "Day 5", Embargoes: []string{"Moth*"}}, sourceFiles{"Moth.mkv": generateContents(1, 1000), "Moth.srt": "text"})
		expectEscapes(t, directory, PackOptions{Name: name}, sourceFiles{"Moth.mkv": generateContents(2, 1000), "Moth.srt": "text"}, "Moth.mkv")
	}
}

// recoverWithoutRecord returns a directory that lacks the record of "Day 1", whose held file "Dune" has the contents "A".
func recoverWithoutRecord(t *testing.T) *Directory {
	t.Helper()
	original := initDirectory(t)
	backup := copyDirectory(t, original)
	publishFiles(t, original, PackOptions{Name: "Day 1", Embargoes: []string{"Dune"}}, sourceFiles{"Dune": "A"})
	recoverFrom(t, backup, original)
	return backup
}

func TestFileUnderANewEmbargoIsAnEscapeFromALostRecord(t *testing.T) {
	expectEscapes(t, recoverWithoutRecord(t), PackOptions{Name: "Day 2", Embargoes: []string{"*"}}, sourceFiles{"copy": "A"}, "copy")
	expectEscapes(t, recoverWithoutRecord(t), PackOptions{Name: "Day 3", Embargoes: []string{"*"}, ReleaseTime: distantTime}, sourceFiles{"scheduled": "A"}, "scheduled")
	expectEscapes(t, recoverWithoutRecord(t), PackOptions{Name: "Day 3", Embargoes: []string{"*"}, ReleaseTime: distantTime}, sourceFiles{"scheduled": "E"}, "scheduled")
	expectEscapes(t, recoverWithoutRecord(t), PackOptions{Name: "Day 1", Embargoes: []string{"*"}}, sourceFiles{"Dune": "new cut"}, "Dune")
}

func TestSharedLogoMakesNoProgrammeAnEscape(t *testing.T) {
	tide, moth := generateContents(1, 1000), generateContents(2, 1000)
	for name, test := range map[string]struct {
		pattern, pack string
		files         sourceFiles
		expected      []string
	}{
		"next pack":       {"*", "Day 5", sourceFiles{"Moth": moth, "programme": "5"}, nil},
		"only documents":  {"*", "", sourceFiles{"programme": "5"}, nil},
		"similar name":    {"*", "Day3", sourceFiles{"Moth": moth, "programme": "5"}, []string{"programme"}},
		"named programme": {"{Tide,programme}", "Day 5", sourceFiles{"Moth": moth, "programme": "5"}, []string{"programme"}},
		"renamed film":    {"*", "Day 5", sourceFiles{"Low Tide": tide, "programme": "5"}, []string{"programme"}},
		"large file":      {"*", "Day 5", sourceFiles{"programme": moth}, []string{"programme"}},
		"new cut":         {"*", "Day 5", sourceFiles{"Tide": moth}, []string{"Tide"}},
		"short film":      {"*", "Day 5", sourceFiles{"Moth": moth, "Short.MKV": "new cut"}, []string{"Short.MKV"}},
	} {
		t.Run(name, func(t *testing.T) {
			directory := initDirectory(t)
			publishFiles(t, directory, PackOptions{Name: "Day 3", Embargoes: []string{test.pattern}}, sourceFiles{"Tide": tide, "Short.MKV": "film", "programme": "3", "logo": "logo"})
			test.files["logo"] = "logo"
			expectEscapes(t, directory, PackOptions{Name: test.pack}, test.files, test.expected...)
		})
	}
}

func TestClearFileAtThePathOfAnotherPacksFilmIsAnEscape(t *testing.T) {
	directory := initDirectory(t)
	publishFiles(t, directory, PackOptions{Name: "Day 5", Embargoes: []string{"*"}}, sourceFiles{"Film.mkv": generateContents(1, 1000), "intro.mp4": "5"})
	for _, name := range []string{"Dat 5", "Day 6", ""} {
		expectEscapes(t, directory, PackOptions{Name: name}, sourceFiles{"film.mkv": "new cut " + name}, "film.mkv")
	}
	expectEscapes(t, directory, PackOptions{Name: "Day 7"}, sourceFiles{"Dune.mkv": "another film", "intro.mp4": "7"})
	expectEscapes(t, directory, PackOptions{Name: "Day 8", Embargoes: []string{"Film*"}}, sourceFiles{"Film.mkv": "another premiere", "intro.mp4": "8"})
}

func TestCorrectionFromItsOwnDirectoryMayShareAPathWithAnEmbargo(t *testing.T) {
	directory, film := initDirectory(t), writeTemporaryFile(t, "Film.mkv", "public film")
	publishPublicFilm := func() {
		_, err := directory.PublishPack(t.Context(), PackOptions{Name: "Day 4"}, filepath.Dir(film), manifest.BuildOptions{Review: func(report *manifest.Report) error {
			if len(report.Escapes) > 0 {
				t.Errorf("actual escapes %v, expected none", report.Escapes)
			}
			return nil
		}})
		requireNoError(t, err)
	}
	publishPublicFilm()
	publishFiles(t, directory, PackOptions{Name: "Day 5", Embargoes: []string{"*"}}, sourceFiles{"Film.mkv": "premiere"})
	requireNoError(t, os.WriteFile(film, []byte("corrected public film"), 0o600))
	publishPublicFilm()
}

func TestProgrammeIsNoFilmIfItIsTheLargestFileOfAnEmbargo(t *testing.T) {
	directory := initDirectory(t)
	publishFiles(t, directory, PackOptions{Name: "Day 3", Embargoes: []string{"*", "Tide"}}, sourceFiles{"Tide": generateFilm(1), "programme": "3", "logo": "logo"})
	publishFiles(t, directory, PackOptions{Name: "Day 4", Embargoes: []string{"*"}}, sourceFiles{"programme": "4"})
	expectEscapes(t, directory, PackOptions{Name: "Day 5"}, sourceFiles{"Moth": generateFilm(2), "programme": "5", "logo": "logo"})
}

func TestFilmWithItsOwnPatternIdentifiesAMistypedPack(t *testing.T) {
	for seed, expected := range map[byte][]string{1: {"winners"}, 2: {"Tide", "winners"}} {
		directory := initDirectory(t)
		publishFiles(t, directory, PackOptions{Name: "Day 3", Embargoes: []string{"*", "Tide"}}, sourceFiles{"Tide": generateFilm(1), "winners": "1"})
		expectEscapes(t, directory, PackOptions{Name: "Dat 3"}, sourceFiles{"Tide": generateFilm(seed), "winners": "2"}, expected...)
	}
}

func newScheduledPack(name string, releaseTime time.Time) PackOptions {
	return PackOptions{Name: name, Embargoes: []string{"*"}, ReleaseTime: releaseTime}
}

func TestEarlierReleaseOfAMistypedPackIsAnEscape(t *testing.T) {
	for name, test := range map[string]struct {
		target   PackOptions
		filmPath string
		expected []string
	}{
		"similar name":     {newScheduledPack("Day5", distantTime), "Moth", []string{"Moth", "programme"}},
		"same directory":   {newScheduledPack("Dat 5", distantTime), "Moth", []string{"Moth"}},
		"reused directory": {newScheduledPack("Day 3", distantTime), "Tide", nil},
		"later release":    {newScheduledPack("Day 6", distantTime.Add(2*time.Hour)), "Moth", nil},
	} {
		t.Run(name, func(t *testing.T) {
			directory, source := initDirectory(t), t.TempDir()
			expectFilmEscapes(t, directory, newScheduledPack("Day 5", distantTime.Add(time.Hour)), filepath.Join(source, "Moth"), 1)
			expectFilmEscapes(t, directory, test.target, filepath.Join(source, test.filmPath), 2, test.expected...)
		})
	}
}

// expectFilmEscapes publishes the directory of filmPath with a film and a programme that depend on seed, and then removes the film.
func expectFilmEscapes(t *testing.T, directory *Directory, target PackOptions, filmPath string, seed byte, expected ...string) {
	t.Helper()
	source := filepath.Dir(filmPath)
	requireNoError(t, os.WriteFile(filmPath, []byte(generateFilm(seed)), 0o600))
	requireNoError(t, os.WriteFile(filepath.Join(source, "programme"), []byte{seed}, 0o600))
	var actual []string
	_, err := directory.PublishPack(t.Context(), target, source, manifest.BuildOptions{Review: func(report *manifest.Report) error {
		actual = listEscapePaths(report)
		return nil
	}})
	if requireNoError(t, err); !slices.Equal(actual, expected) {
		t.Errorf("pack %q: actual escapes %q, expected %q", target.Name, actual, expected)
	}
	requireNoError(t, os.Remove(filmPath))
}

func TestCorrectedFilmIsAnEscapeOnlyFromAnotherPacksDirectory(t *testing.T) {
	for _, isDirectoryShared := range []bool{true, false} {
		directory, firstPath := initDirectory(t), filepath.Join(t.TempDir(), "film")
		secondPath, expected := firstPath, []string(nil)
		if !isDirectoryShared {
			secondPath, expected = filepath.Join(t.TempDir(), "film"), []string{"film"}
		}
		expectFilmEscapes(t, directory, newScheduledPack("Day 1", distantTime), firstPath, 1)
		expectFilmEscapes(t, directory, newScheduledPack("Day 2", distantTime.Add(time.Hour)), secondPath, 2)
		expectFilmEscapes(t, directory, PackOptions{Name: "Day 1"}, secondPath, 3, expected...)
	}
}

func TestUnchangedFilesIdentifyAWrongPackInASharedSourceDirectory(t *testing.T) {
	for name, test := range map[string]struct {
		poster, logo string
		expected     []string
	}{
		"poster of the other pack":   {"second poster", "second logo", []string{"film"}},
		"own poster and logo":        {"first poster", "first logo", nil},
		"own poster with newer logo": {"first poster", "second logo", nil},
		"new poster and logo":        {"third poster", "third logo", nil},
	} {
		t.Run(name, func(t *testing.T) {
			directory, source := initDirectory(t), t.TempDir()
			publishFilm := func(target PackOptions, seed byte, poster, logo string, expected ...string) {
				for path, contents := range (sourceFiles{"poster": poster, "logo": logo, "licence": "text"}) {
					requireNoError(t, os.WriteFile(filepath.Join(source, path), []byte(contents), 0o600))
				}
				expectFilmEscapes(t, directory, target, filepath.Join(source, "film"), seed, expected...)
			}
			publishFilm(PackOptions{Name: "Day 1", Embargoes: []string{"film"}, ReleaseTime: distantTime}, 1, "first poster", "first logo")
			publishFilm(PackOptions{Name: "Day 2", Embargoes: []string{"film"}}, 2, "second poster", "second logo")
			publishFilm(PackOptions{Name: "Day 1"}, 3, test.poster, test.logo, test.expected...)
		})
	}
}

// This is an expected failure: journal/bug-shared-source-directory-is-refused.md.
func TestKnownIssueSharedSourceDirectoryBlocksANewScheduledPack(t *testing.T) {
	for name, releaseTime := range map[string]time.Time{"Day 3": distantTime.Add(-time.Hour), "Day 4 HD": distantTime} {
		directory, filmPath := initDirectory(t), filepath.Join(t.TempDir(), "film")
		expectFilmEscapes(t, directory, newScheduledPack("Day 4", distantTime), filmPath, 1)
		expectFilmEscapes(t, directory, newScheduledPack(name, releaseTime), filmPath, 2, "film")
	}
}

// This is an expected failure: journal/bug-shared-source-directory-is-refused.md.
func TestKnownIssueSharedSourceDirectoryHidesAWrongExistingPack(t *testing.T) {
	directory, filmPath := initDirectory(t), filepath.Join(t.TempDir(), "film")
	expectFilmEscapes(t, directory, newScheduledPack("Day 1", distantTime), filmPath, 1)
	expectFilmEscapes(t, directory, PackOptions{Name: "Day 2", Embargoes: []string{"*"}}, filmPath, 2)
	expectFilmEscapes(t, directory, PackOptions{Name: "Day 1"}, filmPath, 3) // The new cut of Day 2 should be an escape.
}

// This is an expected failure: journal/bug-lost-record-blocks-new-hold.md.
func TestKnownIssueLostRecordBlocksAnUnrelatedScheduledPack(t *testing.T) {
	expectEscapes(t, recoverWithoutRecord(t), newScheduledPack("Day 2", distantTime), sourceFiles{"Moth": "B"}, "Moth")
}
