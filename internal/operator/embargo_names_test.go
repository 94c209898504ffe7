package operator

import (
	"strings"
	"testing"
)

func TestKnownContentsRevealNoNewDirectoryOfAnEmbargo(t *testing.T) {
	first := sourceFiles{"Moth/film": "A", "Moth/marker": "", "logo": "image", "empty": ""}
	withCopy := sourceFiles{"Moth/film": "A", "Moth/marker": "", "logo": "image", "empty": "", "Dune/cut/film": "B", "Dune/art/logo": "image"}
	for name, test := range map[string]struct {
		target    PackOptions
		files     sourceFiles
		clearPath string
	}{
		"renamed with an empty file": {PackOptions{}, sourceFiles{"Dune/film": "A", "Dune/marker": "", "logo": "image", "empty": ""}, "Dune/marker"},
		"declared by its path":       {newJoiningPack("", 1, "Dune"), withCopy, "Dune/art/logo"},
		"declared with all files":    {newJoiningPack("", 1, AllPaths), withCopy, "Dune/art/logo"},
	} {
		t.Run(name, func(t *testing.T) {
			directory := initDirectory(t)
			expectUndeclared(t, directory, PackOptions{Embargoes: []string{"Moth"}}, first)
			expectUndeclared(t, directory, test.target, test.files, test.clearPath)
			test.target.JoinedPaths = append(test.target.JoinedPaths, EmbargoPath{1, test.clearPath})
			source, _, err := publishDeclared(t, directory, test.target, test.files)
			if requireNoError(t, err); findFileAt(source.Table(), test.clearPath).Encryption == nil {
				t.Errorf("%q is clear, expected embargo 1", test.clearPath)
			}
		})
	}
}

func TestDirectoryWithClearAndHiddenFilesNeedsNoDeclarationForARename(t *testing.T) {
	directory := initDirectory(t)
	expectUndeclared(t, directory, PackOptions{Embargoes: []string{"*.mkv"}}, sourceFiles{"Day/Moth.mkv": "A", "Day/logo": "image"})
	expectUndeclared(t, directory, PackOptions{}, sourceFiles{"Friday/Moth.mkv": "A", "Friday/logo": "image"})
}

func TestAddedFileWithKnownContentsNeedsADeclarationForItsName(t *testing.T) {
	for path, contents := range map[string]string{"Dune.srt": "", "Dune.jpg": "image", "Dune/": ""} {
		directory, files := initDirectory(t), sourceFiles{"Moth": "film", "logo": "image", "marker": ""}
		expectUndeclared(t, directory, PackOptions{Embargoes: []string{"Moth"}}, files)
		files[path] = contents
		expectUndeclared(t, directory, PackOptions{}, files, strings.TrimSuffix(path, "/"))
		expectUndeclared(t, directory, PackOptions{OutsidePaths: []string{path}}, files)
		delete(files, "marker")
		expectUndeclared(t, directory, PackOptions{}, files)
		files["marker"] = ""
		expectUndeclared(t, directory, PackOptions{}, files) // Members know this name.
	}
}

func TestRefusalNamesAnOutsidePathThatDeclaresNothing(t *testing.T) {
	directory := initDirectory(t)
	expectUndeclared(t, directory, PackOptions{Embargoes: []string{"Moth"}}, sourceFiles{"Moth": "film"})
	for _, typed := range []string{"/films/Dune.mkv", "*.mkv"} {
		_, _, err := publishDeclared(t, directory, PackOptions{OutsidePaths: []string{typed}}, sourceFiles{"Moth": "film", "Dune.mkv": "new"})
		assertErrorContains(t, err, "--outside-embargo \""+typed+"\" selects no file")
	}
}
