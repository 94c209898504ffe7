//go:build unix

package store

import (
	"errors"
	"io/fs"
	"strings"
	"syscall"
	"testing"

	"pollen/internal/peer/store/layout"
	"pollen/internal/platform/disk"
	"pollen/internal/platform/disk/disktest"
	"pollen/internal/protocol/manifest"
)

// partialErrorFS returns its non-nil errors for the paths in partial directories.
type partialErrorFS struct {
	*disktest.FS
	openErr, statErr error
}

func (f *partialErrorFS) OpenFile(path string, flag int, mode fs.FileMode) (disk.File, error) {
	if f.openErr != nil && strings.Contains(path, layout.PartialPrefix) {
		return nil, f.openErr
	}
	return f.FS.OpenFile(path, flag, mode)
}

func (f *partialErrorFS) Lstat(path string) (disk.Info, error) {
	if f.statErr != nil && strings.Contains(path, layout.PartialPrefix) {
		return disk.Info{}, f.statErr
	}
	return f.FS.Lstat(path)
}

func TestTransientErrorOfARetainedFileIsNotALostPiece(t *testing.T) {
	for name, test := range map[string]struct{ openErr, statErr error }{
		"EIO of open":           {syscall.EIO, nil},
		"EMFILE of open":        {syscall.EMFILE, nil},
		"EIO of open and lstat": {syscall.EIO, syscall.EIO},
	} {
		original := publishPack(t, map[string][]byte{"a": []byte("first")}, manifest.BuildOptions{PieceSize: testPieceSize})
		fileSystem, pieces := &partialErrorFS{FS: disktest.New()}, []int{original.header.PieceCount() - 1}
		m := newCompleteMember(t, fileSystem, original)
		m.followCorrection(changeFile(original.files, "a", []byte("the replacement")))
		requireSuccess(t, m.checkSupersededPieces(original, pieces))
		fileSystem.openErr, fileSystem.statErr = test.openErr, test.statErr
		if actual := m.checkSupersededPieces(original, pieces); !errors.Is(actual, test.openErr) {
			t.Errorf("%s: actual error %v, expected %v", name, actual, test.openErr)
		}
		fileSystem.openErr, fileSystem.statErr = nil, nil
		requireSuccess(t, m.checkSupersededPieces(original, pieces))
	}
}
