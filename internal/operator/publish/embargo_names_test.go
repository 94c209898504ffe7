package publish_test

import (
	"strings"
	"testing"

	"pollen/internal/operator/operatortest"
	"pollen/internal/operator/packhistory"
	"pollen/internal/operator/publish"
)

func TestKnownContentsRevealNoNewDirectoryOfAnEmbargo(t *testing.T) {
	first := operatortest.SourceFiles{"Moth/film": "A", "Moth/marker": "", "logo": "image", "empty": ""}
	withCopy := operatortest.SourceFiles{"Moth/film": "A", "Moth/marker": "", "logo": "image", "empty": "", "Dune/cut/film": "B", "Dune/art/logo": "image"}
	for name, test := range map[string]struct {
		target    publish.PackOptions
		files     operatortest.SourceFiles
		clearPath string
	}{
		"renamed with an empty file": {publish.PackOptions{}, operatortest.SourceFiles{"Dune/film": "A", "Dune/marker": "", "logo": "image", "empty": ""}, "Dune/marker"},
		"declared by its path":       {newJoiningPack("", 1, "Dune"), withCopy, "Dune/art/logo"},
		"declared with all files":    {newJoiningPack("", 1, publish.AllPaths), withCopy, "Dune/art/logo"},
	} {
		t.Run(name, func(t *testing.T) {
			directory := operatortest.InitDirectory(t)
			expectUndeclared(t, directory, publish.PackOptions{Embargoes: []string{"Moth"}}, first)
			expectUndeclared(t, directory, test.target, test.files, test.clearPath)
			test.target.JoinedPaths = append(test.target.JoinedPaths, publish.EmbargoPath{1, test.clearPath})
			source, _, err := operatortest.PublishDeclared(t, directory, test.target, test.files)
			if operatortest.RequireNoError(t, err); packhistory.FindFileAt(source.Table(), test.clearPath).Encryption == nil {
				t.Errorf("%q is clear, expected embargo 1", test.clearPath)
			}
		})
	}
}

func TestDirectoryWithClearAndHiddenFilesNeedsNoDeclarationForARename(t *testing.T) {
	directory := operatortest.InitDirectory(t)
	expectUndeclared(t, directory, publish.PackOptions{Embargoes: []string{"*.mkv"}}, operatortest.SourceFiles{"Day/Moth.mkv": "A", "Day/logo": "image"})
	expectUndeclared(t, directory, publish.PackOptions{}, operatortest.SourceFiles{"Friday/Moth.mkv": "A", "Friday/logo": "image"})
}

func TestAddedFileWithKnownContentsNeedsADeclarationForItsName(t *testing.T) {
	for path, contents := range map[string]string{"Dune.srt": "", "Dune.jpg": "image", "Dune/": ""} {
		directory, files := operatortest.InitDirectory(t), operatortest.SourceFiles{"Moth": "film", "logo": "image", "marker": ""}
		expectUndeclared(t, directory, publish.PackOptions{Embargoes: []string{"Moth"}}, files)
		files[path] = contents
		expectUndeclared(t, directory, publish.PackOptions{}, files, strings.TrimSuffix(path, "/"))
		expectUndeclared(t, directory, publish.PackOptions{OutsidePaths: []string{path}}, files)
		delete(files, "marker")
		expectUndeclared(t, directory, publish.PackOptions{}, files)
		files["marker"] = ""
		expectUndeclared(t, directory, publish.PackOptions{}, files) // Members know this name.
	}
}

func TestRefusalNamesAnOutsidePathThatDeclaresNothing(t *testing.T) {
	directory := operatortest.InitDirectory(t)
	expectUndeclared(t, directory, publish.PackOptions{Embargoes: []string{"Moth"}}, operatortest.SourceFiles{"Moth": "film"})
	for _, typed := range []string{"/films/Dune.mkv", "*.mkv"} {
		_, _, err := operatortest.PublishDeclared(t, directory, publish.PackOptions{OutsidePaths: []string{typed}}, operatortest.SourceFiles{"Moth": "film", "Dune.mkv": "new"})
		operatortest.AssertErrorContains(t, err, "--outside-embargo \""+typed+"\" selects no file")
	}
}
