package manifest

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"
)

func TestBuildListsEveryUnportablePath(t *testing.T) {
	directory := writeFiles(t, map[string][]byte{
		"Am\u00e9lie.srt": nil, "Ame\u0301lie.srt": nil,
		"Poster.jpg": nil, "poster.jpg": nil,
		"Stills/a": nil, "stills/b": nil, "stills/c": nil,
		"Con.Air.1997.mp4": nil, "Dune: Part Two.mp4": nil, "Why?.srt": nil,
		"notes ": nil, "Vol./1": nil, "Vol./2": nil, "caf\xe9": nil, "\x1b[2J": nil,
		"valid.mp4": nil,
	})
	requireNoError(t, os.Symlink("valid.mp4", filepath.Join(directory, "link")))
	requireNoError(t, syscall.Mkfifo(filepath.Join(directory, "pipe"), 0o644))
	expected := []string{
		"\"Am\u00e9lie.srt\" differs from \"Ame\u0301lie.srt\" only in Unicode normalization",
		`"poster.jpg" differs from "Poster.jpg" only in letter case`,
		`"stills" differs from "Stills" only in letter case`,
		`"Con.Air.1997.mp4" starts with "Con", a reserved device name on Windows; rename it to "Con_.Air.1997.mp4"`,
		`"Dune: Part Two.mp4" contains ':', which is invalid on Windows; rename it to "Dune_ Part Two.mp4"`,
		`"Why?.srt" contains '?'`,
		`"notes " ends in a space, which Windows removes; rename it to "notes"`,
		`"Vol." ends in a period`,
		`"caf\xe9" is not valid UTF-8`,
		`"\x1b[2J" contains '\x1b'`,
		`"link" is a symbolic link`,
		`"pipe" is a special file`,
	}
	_, err := Build(t.Context(), directory, BuildOptions{})
	assertErrorContains(t, err, expected...)
	if pathError, ok := errors.AsType[*PathError](err); !ok || len(pathError.Problems) != len(expected) {
		t.Errorf("actual %v, expected %d problems", err, len(expected))
	}
}

func TestBuildRecordsExecutableBit(t *testing.T) {
	directory := writeFiles(t, map[string][]byte{"a": {1}, "b": {2}})
	requireNoError(t, os.Chmod(filepath.Join(directory, "b"), 0o755))
	if files := buildSource(t, directory, nil).Table().Files; files[0].Executable || !files[1].Executable {
		t.Errorf("actual %+v, expected only b to be executable", files)
	}
}
