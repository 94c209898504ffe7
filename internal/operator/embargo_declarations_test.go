package operator

import (
	"errors"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/manifest"
)

func generateFilm(seed byte) string { return generateContents(seed, 1000) }

// expectUndeclared publishes with only the declarations of target. It expects a refusal that lists the expected paths, or success if there is none.
func expectUndeclared(t *testing.T, directory *Directory, target PackOptions, files sourceFiles, expected ...string) {
	t.Helper()
	before := directory.Catalog()
	_, report, err := publishDeclared(t, directory, target, files)
	if len(expected) == 0 {
		requireNoError(t, err)
	} else if !errors.Is(err, ErrUndeclared) || !slices.Equal(listUndeclaredPaths(report), expected) || !directory.Catalog().IsSame(before) {
		t.Fatalf("pack %q: actual error %v and undeclared paths %q, expected %q and the same catalog", target.Name, err, listUndeclaredPaths(report), expected)
	}
}

func newJoiningPack(name string, number int, path string) PackOptions {
	return PackOptions{Name: name, JoinedPaths: []EmbargoPath{{number, path}}}
}

// updateFiles returns files with changes, in which empty contents remove a file.
func updateFiles(files, changes sourceFiles) sourceFiles {
	files = maps.Clone(files)
	maps.Copy(files, changes)
	maps.DeleteFunc(files, func(_, contents string) bool { return contents == "" })
	return files
}

func TestNewCutNeedsADeclarationAfterAnyHistory(t *testing.T) {
	first := sourceFiles{"Moth": "film", "Moth.srt": "text", "Surprise": "placeholder"}
	withdrawal := sourceFiles{"Moth": ""}
	for name, test := range map[string]struct {
		history []sourceFiles
		cutPath string
	}{
		"same path":                 {nil, "Moth"},
		"selected by the pattern":   {nil, "Moth 2"},
		"renamed beside the former": {nil, "Closing"},
		"over a placeholder":        {[]sourceFiles{withdrawal}, "Surprise"},
		"after a withdrawal":        {[]sourceFiles{withdrawal}, "Closing"},
		"after another film joined": {[]sourceFiles{{"Moth B": "other film"}, withdrawal}, "Closing"},
		"after a rename":            {[]sourceFiles{{"Moth": "", "Closing": "film"}}, "Closing"},
	} {
		t.Run(name, func(t *testing.T) {
			directory, files := initDirectory(t), first
			expectUndeclared(t, directory, PackOptions{Embargoes: []string{"Moth*"}}, files)
			for _, changes := range test.history {
				files = updateFiles(files, changes)
				expectUndeclared(t, directory, newJoiningPack("", 1, AllPaths), files)
			}
			files = updateFiles(files, sourceFiles{test.cutPath: "new cut"})
			for _, target := range []PackOptions{{}, {Embargoes: []string{"Moth*"}}, {OutsidePaths: []string{".", "Other", ""}}} {
				expectUndeclared(t, directory, target, files, test.cutPath)
			}
			source, _, err := publishDeclared(t, directory, newJoiningPack("", 1, test.cutPath), files)
			if requireNoError(t, err); findFileAt(source.Table(), test.cutPath).Encryption == nil {
				t.Errorf("%q is clear, expected embargo 1", test.cutPath)
			}
		})
	}
}

func TestWrongPackOpensNoNewCut(t *testing.T) {
	directory, newCut := initDirectory(t), sourceFiles{"film": "new cut of the second"}
	expectUndeclared(t, directory, newScheduledPack("Day 1", distantTime), sourceFiles{"film": "first"})
	expectUndeclared(t, directory, newHeldPack("Day 2"), sourceFiles{"film": "second"})
	for _, name := range []string{"Day 1", "Day2", "Dat 2", ""} {
		expectUndeclared(t, directory, PackOptions{Name: name}, newCut, "film")
		_, _, err := publishDeclared(t, directory, newJoiningPack(name, 2, AllPaths), newCut)
		assertErrorContains(t, err, `embargo 2 belongs to pack "Day 2"`)
	}
	expectUndeclared(t, directory, newHeldPack("Day 1"), newCut, "film")
	expectEmbargoes(t, directory, newJoiningPack("Day 2", 2, AllPaths), newCut, "Day 1/film", "Day 2/film")
}

func TestNewEmbargoDeclaresItsFiles(t *testing.T) {
	for name, directory := range map[string]*Directory{"stored record": initDirectory(t), "lost record": recoverWithoutRecord(t)} {
		t.Run(name, func(t *testing.T) {
			expectUndeclared(t, directory, newScheduledPack("Day 4", distantTime), sourceFiles{"film": "4"})
			expectUndeclared(t, directory, newScheduledPack("Day 3", distantTime.Add(-time.Hour)), sourceFiles{"film": "3"})
			expectUndeclared(t, directory, newScheduledPack("Day 4 HD", distantTime), sourceFiles{"film": "4 HD"})
			expectUndeclared(t, directory, PackOptions{Name: "Day 5", Embargoes: []string{"film"}}, sourceFiles{"film": "5", "notes": "N"}, "notes")
		})
	}
}

func TestOneFlagDeclaresADirectoryOrAllFiles(t *testing.T) {
	directory, files := initDirectory(t), sourceFiles{"Moth": "film", "Dune": "public"}
	expectUndeclared(t, directory, PackOptions{Embargoes: []string{"Moth*"}}, files)
	files = sourceFiles{"Dune": "public", "Shorts/a": "1", "Shorts/b": "2"}
	expectEmbargoes(t, directory, PackOptions{OutsidePaths: []string{`shorts\`}}, files, "")
	files["c"], files["Moth 2"] = "3", "new cut"
	expectEmbargoes(t, directory, PackOptions{OutsidePaths: []string{AllPaths}}, files, "Moth 2")
	files["Gala/film"], files["Gala/Press/still"], files["d"] = "4", "5", "6"
	target := PackOptions{JoinedPaths: []EmbargoPath{{1, "Gala"}}, OutsidePaths: []string{"Gala/Press", AllPaths}}
	expectEmbargoes(t, directory, target, files, "Gala/film Moth 2")
	requireNoError(t, directory.ReleaseEmbargo(1))
	files["e"] = "7"
	expectUndeclared(t, directory, PackOptions{}, files)
}

func TestKnownContentsNeedNoDeclaration(t *testing.T) {
	directory := initDirectory(t)
	expectUndeclared(t, directory, PackOptions{Embargoes: []string{"Moth*"}}, sourceFiles{"Moth": "film", "Dune": "public"})
	for _, files := range []sourceFiles{{"Closing": "film", "Renamed": "public"}, {"Dune": "public"}, {"Closing": "film", "Dune": "public"}} {
		expectUndeclared(t, directory, PackOptions{}, files)
	}
	expectEmbargoes(t, directory, PackOptions{Name: "Mistyped", OutsidePaths: []string{"copy"}}, sourceFiles{"copy": "film"}, "Closing Mistyped/copy")
}

func TestBroadDeclarationDoesNotTakeTheFileOfAnotherEmbargo(t *testing.T) {
	directory, files := initDirectory(t), sourceFiles{"a": "1", "Tide": "film"}
	expectUndeclared(t, directory, PackOptions{Embargoes: []string{"*", "Tide*"}}, files)
	files = sourceFiles{"a": "2", "Tide": "new cut", "Tide.srt": "text"}
	expectUndeclared(t, directory, newJoiningPack("", 1, AllPaths), files, "Tide", "Tide.srt")
	expectUndeclared(t, directory, PackOptions{Embargoes: []string{"{a,Tide*}"}}, files, "Tide", "a")
	expectEmbargoes(t, directory, PackOptions{JoinedPaths: []EmbargoPath{{1, "."}, {2, "Tide"}, {2, "Tide.srt"}}}, files, "a", "Tide Tide.srt")
}

func TestInvalidEmbargoDeclarationIsRefused(t *testing.T) {
	directory, files := initDirectory(t), sourceFiles{"a": "1", "b": "2", "c": "3", "public": "4"}
	expectUndeclared(t, directory, PackOptions{Embargoes: []string{"a", "b", "c"}}, files)
	requireNoError(t, directory.ReleaseEmbargo(3))
	files["d"] = "5"
	for expected, joined := range map[string][]EmbargoPath{
		"there is no embargo 4": {{4, "d"}}, "embargo 3 is released": {{3, "d"}}, "both embargo 1 and embargo 2": {{1, "d"}, {2, "D"}},
		"check its spelling": {{1, AllPaths}, {2, "e"}}, "under another embargo": {{1, "b"}}, "already published": {{1, "public"}},
	} {
		_, _, err := publishDeclared(t, directory, PackOptions{JoinedPaths: joined}, files)
		assertErrorContains(t, err, expected)
	}
}

func TestContentsNeverMoveBetweenEmbargoes(t *testing.T) {
	directory := initDirectory(t)
	expectUndeclared(t, directory, PackOptions{Embargoes: []string{"A*", "B*"}}, sourceFiles{"A": "first film", "B": "second film"})
	expectUndeclared(t, directory, PackOptions{}, sourceFiles{"A": "second film", "B": "first film"}, "A", "B")
	expectEmbargoes(t, directory, PackOptions{OutsidePaths: []string{"A", "B"}}, sourceFiles{"A": "second film", "B": "first film"}, "B", "A")
	expectEmbargoes(t, directory, PackOptions{}, sourceFiles{"B2": "first film"}, "B2", "")
	for _, target := range []PackOptions{newJoiningPack("", 1, "C"), {Embargoes: []string{"C"}, OutsidePaths: []string{"C"}}} {
		if _, _, err := publishDeclared(t, directory, target, sourceFiles{"C": "second film"}); !errors.Is(err, ErrOtherEmbargo) {
			t.Errorf("target %v: actual error %v, expected ErrOtherEmbargo", target, err)
		}
	}
}

func TestCopyOutsideAnEmbargoNeedsItsPath(t *testing.T) {
	directory, files := initDirectory(t), sourceFiles{"Moth": "film", "Moth logo": "image", "logo": "image"}
	expectUndeclared(t, directory, PackOptions{Embargoes: []string{"Moth*"}, OutsidePaths: []string{AllPaths}}, files, "logo")
	expectUndeclared(t, directory, PackOptions{Embargoes: []string{"Moth*"}, OutsidePaths: []string{"logo"}}, files)
	target := newScheduledPack("Day 2", distantTime)
	target.OutsidePaths = []string{AllPaths}
	expectUndeclared(t, directory, target, sourceFiles{"copy": "film"}, "copy")
	target.OutsidePaths = []string{"copy"}
	expectEmbargoes(t, directory, target, sourceFiles{"copy": "film"}, "Moth Moth logo", "Day 2/copy")
}

func TestClearFileInAHiddenDirectoryNeedsItsPath(t *testing.T) {
	directory, target := initDirectory(t), PackOptions{OutsidePaths: []string{AllPaths}}
	expectUndeclared(t, directory, PackOptions{Embargoes: []string{"Moth"}}, sourceFiles{"Moth/1": "film", "x": "1"})
	expectUndeclared(t, directory, PackOptions{}, sourceFiles{"The Moth/1": "film", "x": "1"})
	files := sourceFiles{"The Moth/1": "film", "The Moth/2": "sequel", "The Moth/empty": "", "The Moth/x": "1", "y": "2"}
	expectUndeclared(t, directory, target, files, "The Moth/2", "The Moth/empty", "The Moth/x")
	expectUndeclared(t, directory, PackOptions{OutsidePaths: []string{"The Moth", "y"}}, files)
}

func TestPublishBeforeAMissedEmbargoArrivesNeedsADeclaration(t *testing.T) {
	original, files := initDirectory(t), sourceFiles{"notes": "B"}
	expectUndeclared(t, original, PackOptions{}, files)
	backup := copyDirectory(t, original)
	files["Moth.mkv"] = "A"
	expectUndeclared(t, original, PackOptions{Embargoes: []string{"Moth*"}}, files)
	requireNoError(t, backup.recoverAt(time.Now()))
	expectUndeclared(t, backup, PackOptions{}, files, "Moth.mkv")
	expectEmbargoes(t, backup, PackOptions{Embargoes: []string{"Moth*"}}, files, "Moth.mkv")
}

func TestLostRecordOpensNoFilm(t *testing.T) {
	directory := recoverWithoutRecord(t)
	expectUndeclared(t, directory, PackOptions{Name: "Day 1"}, sourceFiles{"Dune": "new cut", "Renamed": "another cut"}, "Dune", "Renamed")
	expectUndeclared(t, directory, PackOptions{Name: "Day 1", OutsidePaths: []string{AllPaths}}, sourceFiles{"Renamed": "A"}, "Renamed")
	expectUndeclared(t, directory, PackOptions{Name: "Dat 1"}, sourceFiles{"Dune": "A"}, "Dune")
	expectEmbargoes(t, directory, newJoiningPack("Day 1", 1, AllPaths), sourceFiles{"Renamed": "A"}, "Day 1/Renamed")
}

func TestPublicFileStaysClearIfAnEmbargoHasACopy(t *testing.T) {
	for _, hasDigests := range []bool{true, false} {
		directory := initDirectory(t)
		if hasDigests {
			publishFiles(t, directory, PackOptions{}, sourceFiles{"logo": "image"})
		} else {
			publishWithoutDigests(t, directory, "logo", "image")
		}
		publishFiles(t, directory, newHeldPack("Day 3"), sourceFiles{"Moth": "the film", "logo": "image"})
		expectUndeclared(t, directory, PackOptions{}, sourceFiles{"logo": "image"})
		for _, files := range []sourceFiles{{"logo": "image", "x": "1"}, {"x": "1"}, {"logo": "image", "x": "1"}, {"renamed": "image", "x": "1"}} {
			expectEmbargoes(t, directory, PackOptions{OutsidePaths: []string{"x"}}, files, "Day 3/Moth Day 3/logo")
		}
	}
}

func generateContents(seed byte, size int) string {
	contents := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(contents) // It never fails.
	return string(contents)
}

// publishWithoutDigests publishes the default pack with a table of format 1.
func publishWithoutDigests(t *testing.T, directory *Directory, name, contents string) {
	t.Helper()
	built, err := manifest.Build(t.Context(), filepath.Dir(writeTemporaryFile(t, name, contents)), manifest.BuildOptions{})
	requireNoError(t, err)
	source, err := built.RemoveDigests()
	requireNoError(t, err)
	requireNoError(t, directory.storePackRecord(packRecord{FormatVersion: packFormatVersion, Header: source.Header(), Table: source.Table().Encode()}))
	requireNoError(t, directory.updateCatalog(func(next *catalog.Catalog) error {
		next.Manifest = new(source.Header())
		return nil
	}))
}

func TestEmbargoAcceptsAnEmptyFileAfterATakedownOfAnother(t *testing.T) {
	directory := initDirectory(t)
	publishFiles(t, directory, PackOptions{Name: "Day 1"}, sourceFiles{"film": "A", "empty": ""})
	takeDown(t, directory, "Day 1", time.Time{})
	expectEmbargoes(t, directory, PackOptions{Name: "Day 2", Embargoes: []string{"*"}}, sourceFiles{"marker": "", "x": "B"}, "Day 2/marker Day 2/x")
}

func TestNewCutAtAWithdrawnPathStaysUnderItsEmbargo(t *testing.T) {
	directory := initDirectory(t)
	publishFiles(t, directory, PackOptions{Embargoes: []string{"Moth"}}, sourceFiles{"Moth": "film", "x": "1"})
	expectEmbargoes(t, directory, PackOptions{}, sourceFiles{"Closing": "film", "x": "1"}, "Closing")
	expectEmbargoes(t, directory, PackOptions{}, sourceFiles{"x": "1"}, "")
	expectEmbargoes(t, directory, PackOptions{}, sourceFiles{"Closing": "new cut", "x": "1"}, "Closing")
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

func newScheduledPack(name string, releaseTime time.Time) PackOptions {
	return PackOptions{Name: name, Embargoes: []string{"*"}, ReleaseTime: releaseTime}
}
