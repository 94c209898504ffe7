package publish_test

import (
	"errors"
	"maps"
	"slices"
	"testing"
	"time"

	"pollen/internal/operator"
	"pollen/internal/operator/keyrelease"
	"pollen/internal/operator/operatortest"
	"pollen/internal/operator/packhistory"
	"pollen/internal/operator/publish"
)

func generateFilm(seed byte) string { return operatortest.GenerateContents(seed, 1000) }

// expectUndeclared publishes with only the declarations of target. It expects a refusal that lists the expected paths, or success if there is none.
func expectUndeclared(t *testing.T, directory *operator.Directory, target publish.PackOptions, files operatortest.SourceFiles, expected ...string) {
	t.Helper()
	before := directory.Catalog()
	_, report, err := operatortest.PublishDeclared(t, directory, target, files)
	if len(expected) == 0 {
		operatortest.RequireNoError(t, err)
	} else if !errors.Is(err, publish.ErrUndeclared) || !slices.Equal(listUndeclaredPaths(report), expected) || !directory.Catalog().IsSame(before) {
		t.Fatalf("pack %q: actual error %v and undeclared paths %q, expected %q and the same catalog", target.Name, err, listUndeclaredPaths(report), expected)
	}
}

func newJoiningPack(name string, number int, path string) publish.PackOptions {
	return publish.PackOptions{Name: name, JoinedPaths: []publish.EmbargoPath{{number, path}}}
}

// updateFiles returns files with changes, in which empty contents remove a file.
func updateFiles(files, changes operatortest.SourceFiles) operatortest.SourceFiles {
	files = maps.Clone(files)
	maps.Copy(files, changes)
	maps.DeleteFunc(files, func(_, contents string) bool { return contents == "" })
	return files
}

func TestNewCutNeedsADeclarationAfterAnyHistory(t *testing.T) {
	t.Parallel()
	first := operatortest.SourceFiles{"Moth": "film", "Moth.srt": "text", "Surprise": "placeholder"}
	withdrawal := operatortest.SourceFiles{"Moth": ""}
	for name, test := range map[string]struct {
		history []operatortest.SourceFiles
		cutPath string
	}{
		"same path":                 {nil, "Moth"},
		"selected by the pattern":   {nil, "Moth 2"},
		"renamed beside the former": {nil, "Closing"},
		"over a placeholder":        {[]operatortest.SourceFiles{withdrawal}, "Surprise"},
		"after a withdrawal":        {[]operatortest.SourceFiles{withdrawal}, "Closing"},
		"after another film joined": {[]operatortest.SourceFiles{{"Moth B": "other film"}, withdrawal}, "Closing"},
		"after a rename":            {[]operatortest.SourceFiles{{"Moth": "", "Closing": "film"}}, "Closing"},
	} {
		t.Run(name, func(t *testing.T) {
			directory, files := operatortest.InitDirectory(t), first
			expectUndeclared(t, directory, publish.PackOptions{Embargoes: []string{"Moth*"}}, files)
			for _, changes := range test.history {
				files = updateFiles(files, changes)
				expectUndeclared(t, directory, newJoiningPack("", 1, publish.AllPaths), files)
			}
			files = updateFiles(files, operatortest.SourceFiles{test.cutPath: "new cut"})
			for _, target := range []publish.PackOptions{{}, {Embargoes: []string{"Moth*"}}, {OutsidePaths: []string{".", "Other", ""}}} {
				expectUndeclared(t, directory, target, files, test.cutPath)
			}
			source, _, err := operatortest.PublishDeclared(t, directory, newJoiningPack("", 1, test.cutPath), files)
			if operatortest.RequireNoError(t, err); packhistory.FindFileAt(source.Table(), test.cutPath).Encryption == nil {
				t.Errorf("%q is clear, expected embargo 1", test.cutPath)
			}
		})
	}
}

func TestWrongPackOpensNoNewCut(t *testing.T) {
	directory, newCut := operatortest.InitDirectory(t), operatortest.SourceFiles{"film": "new cut of the second"}
	expectUndeclared(t, directory, newScheduledPack("Day 1", operatortest.DistantTime), operatortest.SourceFiles{"film": "first"})
	expectUndeclared(t, directory, newHeldPack("Day 2"), operatortest.SourceFiles{"film": "second"})
	for _, name := range []string{"Day 1", "Day2", "Dat 2", ""} {
		expectUndeclared(t, directory, publish.PackOptions{Name: name}, newCut, "film")
		_, _, err := operatortest.PublishDeclared(t, directory, newJoiningPack(name, 2, publish.AllPaths), newCut)
		operatortest.AssertErrorContains(t, err, `embargo 2 belongs to pack "Day 2"`)
	}
	expectUndeclared(t, directory, newHeldPack("Day 1"), newCut, "film")
	operatortest.ExpectEmbargoes(t, directory, newJoiningPack("Day 2", 2, publish.AllPaths), newCut, "Day 1/film", "Day 2/film")
}

func TestNewEmbargoDeclaresItsFiles(t *testing.T) {
	for hasRecord, directory := range map[bool]*operator.Directory{true: operatortest.InitDirectory(t), false: recoverWithoutRecord(t)} {
		expectEmbargo := func(target publish.PackOptions, files operatortest.SourceFiles, undeclared ...string) {
			if !hasRecord { // The film may be a copy of the held one.
				expectUndeclared(t, directory, target, files, slices.Sorted(maps.Keys(files))...)
				target.OutsidePaths = []string{"film"}
			}
			if expectUndeclared(t, directory, target, files, undeclared...); undeclared == nil {
				pack, _ := directory.Catalog().FindPack(target.Name)
				if source, err := directory.OpenSource(&pack.Manifest); err != nil || source.Table().Files[0].Encryption == nil {
					t.Errorf("hasRecord %t: the film of %q is clear or unknown, expected its embargo: %v", hasRecord, target.Name, err)
				}
			}
		}
		expectEmbargo(newScheduledPack("Day 4", operatortest.DistantTime), operatortest.SourceFiles{"film": "4"})
		expectEmbargo(newScheduledPack("Day 3", operatortest.DistantTime.Add(-time.Hour)), operatortest.SourceFiles{"film": "3"})
		expectEmbargo(newScheduledPack("Day 4 HD", operatortest.DistantTime), operatortest.SourceFiles{"film": "4 HD"})
		expectEmbargo(publish.PackOptions{Name: "Day 5", Embargoes: []string{"film"}}, operatortest.SourceFiles{"film": "5", "notes": "N"}, "notes")
	}
}

func TestOneFlagDeclaresADirectoryOrAllFiles(t *testing.T) {
	directory, files := operatortest.InitDirectory(t), operatortest.SourceFiles{"Moth": "film", "Dune": "public"}
	expectUndeclared(t, directory, publish.PackOptions{Embargoes: []string{"Moth*"}}, files)
	files = operatortest.SourceFiles{"Dune": "public", "Shorts/a": "1", "Shorts/b": "2"}
	operatortest.ExpectEmbargoes(t, directory, publish.PackOptions{OutsidePaths: []string{`shorts\`}}, files, "")
	files["c"], files["Moth 2"] = "3", "new cut"
	operatortest.ExpectEmbargoes(t, directory, publish.PackOptions{OutsidePaths: []string{publish.AllPaths}}, files, "Moth 2")
	files["Gala/film"], files["Gala/Press/still"], files["d"] = "4", "5", "6"
	target := publish.PackOptions{JoinedPaths: []publish.EmbargoPath{{1, "Gala"}}, OutsidePaths: []string{"Gala/Press", publish.AllPaths}}
	operatortest.ExpectEmbargoes(t, directory, target, files, "Gala/film Moth 2")
	operatortest.RequireNoError(t, keyrelease.EndEmbargo(directory, 1))
	files["e"] = "7"
	expectUndeclared(t, directory, publish.PackOptions{}, files)
}

func TestKnownContentsNeedNoDeclaration(t *testing.T) {
	directory := operatortest.InitDirectory(t)
	expectUndeclared(t, directory, publish.PackOptions{Embargoes: []string{"Moth*"}}, operatortest.SourceFiles{"Moth": "film", "Dune": "public"})
	for _, files := range []operatortest.SourceFiles{{"Closing": "film", "Renamed": "public"}, {"Dune": "public"}, {"Closing": "film", "Dune": "public"}} {
		expectUndeclared(t, directory, publish.PackOptions{}, files)
	}
	operatortest.ExpectEmbargoes(t, directory, publish.PackOptions{Name: "Mistyped", OutsidePaths: []string{"copy"}}, operatortest.SourceFiles{"copy": "film"}, "Closing Mistyped/copy")
}

func TestBroadDeclarationDoesNotTakeTheFileOfAnotherEmbargo(t *testing.T) {
	directory, files := operatortest.InitDirectory(t), operatortest.SourceFiles{"a": "1", "Tide": "film"}
	expectUndeclared(t, directory, publish.PackOptions{Embargoes: []string{"*", "Tide*"}}, files)
	files = operatortest.SourceFiles{"a": "2", "Tide": "new cut", "Tide.srt": "text"}
	expectUndeclared(t, directory, newJoiningPack("", 1, publish.AllPaths), files, "Tide", "Tide.srt")
	expectUndeclared(t, directory, publish.PackOptions{Embargoes: []string{"{a,Tide*}"}}, files, "Tide", "a")
	operatortest.ExpectEmbargoes(t, directory, publish.PackOptions{JoinedPaths: []publish.EmbargoPath{{1, "."}, {2, "Tide"}, {2, "Tide.srt"}}}, files, "a", "Tide Tide.srt")
}

func TestInvalidEmbargoDeclarationIsRefused(t *testing.T) {
	directory, files := operatortest.InitDirectory(t), operatortest.SourceFiles{"a": "1", "b": "2", "c": "3", "public": "4"}
	expectUndeclared(t, directory, publish.PackOptions{Embargoes: []string{"a", "b", "c"}}, files)
	operatortest.RequireNoError(t, keyrelease.EndEmbargo(directory, 3))
	files["d"] = "5"
	for expected, joined := range map[string][]publish.EmbargoPath{
		"there is no embargo 4": {{4, "d"}}, "embargo 3 is released": {{3, "d"}}, "both embargo 1 and embargo 2": {{1, "d"}, {2, "D"}},
		"check its spelling": {{1, publish.AllPaths}, {2, "e"}}, "under another embargo": {{1, "b"}}, "already published": {{1, "public"}},
	} {
		_, _, err := operatortest.PublishDeclared(t, directory, publish.PackOptions{JoinedPaths: joined}, files)
		operatortest.AssertErrorContains(t, err, expected)
	}
}

func TestContentsNeverMoveBetweenEmbargoes(t *testing.T) {
	directory := operatortest.InitDirectory(t)
	expectUndeclared(t, directory, publish.PackOptions{Embargoes: []string{"A*", "B*"}}, operatortest.SourceFiles{"A": "first film", "B": "second film"})
	expectUndeclared(t, directory, publish.PackOptions{}, operatortest.SourceFiles{"A": "second film", "B": "first film"}, "A", "B")
	operatortest.ExpectEmbargoes(t, directory, publish.PackOptions{OutsidePaths: []string{"A", "B"}}, operatortest.SourceFiles{"A": "second film", "B": "first film"}, "B", "A")
	operatortest.ExpectEmbargoes(t, directory, publish.PackOptions{}, operatortest.SourceFiles{"B2": "first film"}, "B2", "")
	for _, target := range []publish.PackOptions{newJoiningPack("", 1, "C"), {Embargoes: []string{"C"}, OutsidePaths: []string{"C"}}} {
		if _, _, err := operatortest.PublishDeclared(t, directory, target, operatortest.SourceFiles{"C": "second film"}); !errors.Is(err, publish.ErrOtherEmbargo) {
			t.Errorf("target %v: actual error %v, expected ErrOtherEmbargo", target, err)
		}
	}
}

func TestCopyOutsideAnEmbargoNeedsItsPath(t *testing.T) {
	directory, files := operatortest.InitDirectory(t), operatortest.SourceFiles{"Moth": "film", "Moth logo": "image", "logo": "image"}
	expectUndeclared(t, directory, publish.PackOptions{Embargoes: []string{"Moth*"}, OutsidePaths: []string{publish.AllPaths}}, files, "logo")
	expectUndeclared(t, directory, publish.PackOptions{Embargoes: []string{"Moth*"}, OutsidePaths: []string{"logo"}}, files)
	target := newScheduledPack("Day 2", operatortest.DistantTime)
	target.OutsidePaths = []string{publish.AllPaths}
	expectUndeclared(t, directory, target, operatortest.SourceFiles{"copy": "film"}, "copy")
	target.OutsidePaths = []string{"copy"}
	operatortest.ExpectEmbargoes(t, directory, target, operatortest.SourceFiles{"copy": "film"}, "Moth Moth logo", "Day 2/copy")
}

func TestClearFileInAHiddenDirectoryNeedsItsPath(t *testing.T) {
	directory, target := operatortest.InitDirectory(t), publish.PackOptions{OutsidePaths: []string{publish.AllPaths}}
	expectUndeclared(t, directory, publish.PackOptions{Embargoes: []string{"Moth"}}, operatortest.SourceFiles{"Moth/1": "film", "x": "1"})
	expectUndeclared(t, directory, publish.PackOptions{}, operatortest.SourceFiles{"The Moth/1": "film", "x": "1"})
	files := operatortest.SourceFiles{"The Moth/1": "film", "The Moth/2": "sequel", "The Moth/empty": "", "The Moth/x": "1", "y": "2"}
	expectUndeclared(t, directory, target, files, "The Moth/2", "The Moth/empty", "The Moth/x")
	expectUndeclared(t, directory, publish.PackOptions{OutsidePaths: []string{"The Moth", "y"}}, files)
}

func TestPublishBeforeAMissedEmbargoArrivesNeedsADeclaration(t *testing.T) {
	original, files := operatortest.InitDirectory(t), operatortest.SourceFiles{"notes": "B"}
	expectUndeclared(t, original, publish.PackOptions{}, files)
	backup := operatortest.CopyDirectory(t, original)
	files["Moth.mkv"] = "A"
	expectUndeclared(t, original, publish.PackOptions{Embargoes: []string{"Moth*"}}, files)
	operatortest.RequireNoError(t, operatortest.RecoverAt(backup, time.Now()))
	expectUndeclared(t, backup, publish.PackOptions{}, files, "Moth.mkv")
	operatortest.ExpectEmbargoes(t, backup, publish.PackOptions{Embargoes: []string{"Moth*"}}, files, "Moth.mkv")
}

func TestLostRecordOpensNoFilm(t *testing.T) {
	directory := recoverWithoutRecord(t)
	expectUndeclared(t, directory, publish.PackOptions{Name: "Day 1"}, operatortest.SourceFiles{"Dune": "new cut", "Renamed": "another cut"}, "Dune", "Renamed")
	expectUndeclared(t, directory, publish.PackOptions{Name: "Day 1", OutsidePaths: []string{publish.AllPaths}}, operatortest.SourceFiles{"Renamed": "A"}, "Renamed")
	expectUndeclared(t, directory, publish.PackOptions{Name: "Dat 1"}, operatortest.SourceFiles{"Dune": "A"}, "Dune")
	operatortest.ExpectEmbargoes(t, directory, newJoiningPack("Day 1", 1, publish.AllPaths), operatortest.SourceFiles{"Renamed": "A"}, "Day 1/Renamed")
}

func TestPublicFileStaysClearIfAnEmbargoHasACopy(t *testing.T) {
	for _, hasDigests := range []bool{true, false} {
		directory := operatortest.InitDirectory(t)
		if hasDigests {
			operatortest.PublishFiles(t, directory, publish.PackOptions{}, operatortest.SourceFiles{"logo": "image"})
		} else {
			operatortest.PublishWithoutDigests(t, directory, "logo", "image")
		}
		operatortest.PublishFiles(t, directory, newHeldPack("Day 3"), operatortest.SourceFiles{"Moth": "the film", "logo": "image"})
		expectUndeclared(t, directory, publish.PackOptions{}, operatortest.SourceFiles{"logo": "image"})
		for _, files := range []operatortest.SourceFiles{{"logo": "image", "x": "1"}, {"x": "1"}, {"logo": "image", "x": "1"}, {"renamed": "image", "x": "1"}} {
			operatortest.ExpectEmbargoes(t, directory, publish.PackOptions{OutsidePaths: []string{"x"}}, files, "Day 3/Moth Day 3/logo")
		}
	}
}

func TestEmbargoAcceptsAnEmptyFileAfterATakedownOfAnother(t *testing.T) {
	directory := operatortest.InitDirectory(t)
	operatortest.PublishFiles(t, directory, publish.PackOptions{Name: "Day 1"}, operatortest.SourceFiles{"film": "A", "empty": ""})
	operatortest.TakeDown(t, directory, "Day 1", time.Time{})
	operatortest.ExpectEmbargoes(t, directory, publish.PackOptions{Name: "Day 2", Embargoes: []string{"*"}}, operatortest.SourceFiles{"marker": "", "x": "B"}, "Day 2/marker Day 2/x")
}

func TestNewCutAtAWithdrawnPathStaysUnderItsEmbargo(t *testing.T) {
	directory := operatortest.InitDirectory(t)
	operatortest.PublishFiles(t, directory, publish.PackOptions{Embargoes: []string{"Moth"}}, operatortest.SourceFiles{"Moth": "film", "x": "1"})
	operatortest.ExpectEmbargoes(t, directory, publish.PackOptions{}, operatortest.SourceFiles{"Closing": "film", "x": "1"}, "Closing")
	operatortest.ExpectEmbargoes(t, directory, publish.PackOptions{}, operatortest.SourceFiles{"x": "1"}, "")
	operatortest.ExpectEmbargoes(t, directory, publish.PackOptions{}, operatortest.SourceFiles{"Closing": "new cut", "x": "1"}, "Closing")
}

// recoverWithoutRecord returns a directory that lacks the record of "Day 1", whose held file "Dune" has the contents "A".
func recoverWithoutRecord(t *testing.T) *operator.Directory {
	t.Helper()
	original := operatortest.InitDirectory(t)
	backup := operatortest.CopyDirectory(t, original)
	operatortest.PublishFiles(t, original, publish.PackOptions{Name: "Day 1", Embargoes: []string{"Dune"}}, operatortest.SourceFiles{"Dune": "A"})
	operatortest.RecoverFrom(t, backup, original)
	return backup
}

func newScheduledPack(name string, releaseTime time.Time) publish.PackOptions {
	return publish.PackOptions{Name: name, Embargoes: []string{"*"}, ReleaseTime: releaseTime}
}
