package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"path"
	"runtime"
	"slices"
	"sync"

	"pollen/internal/peer/blocktag"
	"pollen/internal/platform/disk"
	"pollen/internal/platform/parallel"
	"pollen/internal/protocol/manifest"
	"pollen/internal/protocol/merkle"
)

// layout is a version whose file table is known. It is immutable.
type layout struct {
	*version
	table *manifest.Table
	tree  *merkle.Tree
}

// extentReader fills data from the start of an extent.
type extentReader func(extent manifest.Extent, data []byte) error

func (l *layout) getFinalPath(fileIndex int) string {
	return l.getOutputPath(l.table.Files[fileIndex].Path)
}

func (l *layout) findFile(tablePath string) (fileIndex int, exists bool) {
	return l.table.FindPath(tablePath)
}

func (l *layout) getPermissions(fileIndex int) fs.FileMode {
	if l.table.Files[fileIndex].Executable {
		return 0o777
	}
	return 0o666
}

// appendPieces appends the indexes of the pieces that hold a file's bytes.
func (l *layout) appendPieces(pieces []int, fileIndex int) []int {
	for piece, end := l.header.PieceRange(l.table.Files[fileIndex]); piece < end; piece++ {
		pieces = append(pieces, piece)
	}
	return pieces
}

func (l *layout) listExtents(pieces ...int) (extents []manifest.Extent) {
	for _, piece := range pieces {
		extents = slices.AppendSeq(extents, l.table.Extents(l.header, piece))
	}
	return extents
}

func (l *layout) findPiece(extent manifest.Extent) int {
	return int((l.table.Files[extent.FileIndex].Offset + extent.FileOffset) / int64(l.header.PieceSize))
}

// listFiles returns the ascending indexes of the files that pieces cover.
func (l *layout) listFiles(pieces []int) []int {
	var files []int
	for _, piece := range pieces {
		for extent := range l.table.Extents(l.header, piece) {
			files = append(files, extent.FileIndex)
		}
	}
	return sortUnique(files)
}

// listDirectories returns every directory of the table, parents first.
func (l *layout) listDirectories() []string {
	directories := slices.Clone(l.table.Directories)
	for _, file := range l.table.Files {
		directories = append(directories, path.Dir(file.Path))
	}
	return addAncestors(directories)
}

// addAncestors returns directories and their ancestors below the root, each
// once, parents first.
func addAncestors(directories []string) []string {
	all := map[string]bool{}
	for _, directory := range directories {
		for ; directory != "." && !all[directory]; directory = path.Dir(directory) {
			all[directory] = true
		}
	}
	return slices.Sorted(maps.Keys(all))
}

// makeDirectories durably creates directories of the table, given parents
// first. It refuses symbolic links, which could lead out of the output directory.
func (l location) makeDirectories(directories []string) error {
	var parents []string
	for _, directory := range directories {
		err := l.checkDirectory(directory)
		if errors.Is(err, fs.ErrNotExist) {
			err = l.MakeDirectory(l.getOutputPath(directory), 0o777)
			parents = append(parents, path.Dir(directory))
		}
		if err != nil { // A later call would not sync those that exist by then.
			return cmp.Or(l.syncDirectories(sortUnique(parents), 1), err)
		}
	}
	return l.syncDirectories(sortUnique(parents), 1)
}

func (l location) checkDirectory(directory string) error {
	info, err := l.Lstat(l.getOutputPath(directory))
	if err == nil && !info.Type.IsDir() {
		return &ConflictError{l.getOutputPath(directory), info}
	}
	return err
}

func (l *layout) isFileAtFinalPath(fileIndex int) (bool, error) {
	return l.isFileAt(l.table.Files[fileIndex].Path)
}

// mayBeAtFinalPath is isFileAtFinalPath for a file that was there, but is true while its directory cannot be searched.
func (l *layout) mayBeAtFinalPath(fileIndex int) (bool, error) {
	exists, err := l.isFileAtFinalPath(fileIndex)
	return exists || disk.IsInaccessible(err), ignoreInaccessible(err)
}

// isFileAt reports whether tablePath is a regular file that is reached through no symbolic link.
func (l location) isFileAt(tablePath string) (bool, error) {
	for _, directory := range addAncestors([]string{path.Dir(tablePath)}) {
		if info, err := l.Lstat(l.getOutputPath(directory)); err != nil || !info.Type.IsDir() {
			return false, ignoreAbsence(err)
		}
	}
	return l.isRegularFile(l.getOutputPath(tablePath))
}

func (l location) syncDirectories(directories []string, workerCount int) error {
	return parallel.Run(disk.LimitOpenFiles(workerCount), len(directories), func(_, index int) error {
		return ignoreInaccessible(l.SyncDirectory(l.getOutputPath(directories[index]))) // This user has no way to sync it.
	})
}

// syncDeletions makes it durable that files have left tablePaths, since a killed process may have deleted or renamed
// them without syncing. It skips the directories that are absent, or that no process of this user can have changed.
func (l location) syncDeletions(tablePaths ...string) error {
	var directories []string
	for _, tablePath := range tablePaths {
		directories = append(append(directories, "."), addAncestors([]string{path.Dir(tablePath)})...)
	}
	for _, directory := range sortUnique(directories) {
		if directory != "." && l.checkDirectory(directory) != nil { // The output directory may be a symbolic link.
			continue
		}
		if err := l.SyncDirectory(l.getOutputPath(directory)); ignoreNotExist(err) != nil && !disk.IsInaccessible(err) && !disk.IsReadOnly(err) {
			return err
		}
	}
	return nil
}

// assemblePiece reads a piece into data, verifies it and returns its proof.
func (l *layout) assemblePiece(pieceIndex int, data []byte, readExtent extentReader) ([]byte, error) {
	if err := l.table.AssemblePiece(l.header, pieceIndex, data, readExtent); err != nil {
		return nil, err
	}
	return l.tree.AppendProof(nil, pieceIndex, data)
}

// hashPieces returns those of pieces that are damaged. Each worker uses one of buffers,
// which it allocates if it is nil. A piece that matches tags, which may be nil, needs no hash.
func (l *layout) hashPieces(pieces []int, buffers [][]byte, tags *blocktag.Cache, readExtent extentReader) ([]int, error) {
	var mutex sync.Mutex
	var damaged []int
	err := parallel.Run(disk.LimitOpenFiles(len(buffers)), len(pieces), func(worker, index int) error {
		if buffers[worker] == nil {
			buffers[worker] = make([]byte, l.header.PieceSize)
		}
		err := l.checkPiece(pieces[index], buffers[worker][:l.header.PieceLength(pieces[index])], tags, readExtent)
		if !isDamage(err) {
			return err
		}
		mutex.Lock()
		defer mutex.Unlock()
		damaged = append(damaged, pieces[index])
		return nil
	})
	return damaged, err
}

// hashStoredPieces is hashPieces on all cores, for the files that open returns. isDecrypted
// reports whether one must have no ciphertext.
func (l *layout) hashStoredPieces(ctx context.Context, pieces []int, isDecrypted func(fileIndex int) bool, open func(fileIndex int) (disk.File, error)) ([]int, error) {
	var handles handleCache
	damaged, err := l.hashPieces(pieces, make([][]byte, runtime.GOMAXPROCS(0)), nil, func(extent manifest.Extent, data []byte) error {
		openFile := func() (disk.File, error) { return open(extent.FileIndex) }
		err := handles.useFile(extent.FileIndex, openFile, readInto(data, extent.FileOffset))
		l.restoreCiphertext(extent, data, isDecrypted(extent.FileIndex))
		return cmp.Or(ctx.Err(), err)
	})
	return damaged, errors.Join(err, handles.closeAll())
}

// isDamage reports whether a read failed because the bytes are wrong, missing or
// unreadable from the medium.
func isDamage(err error) bool {
	return errors.Is(err, merkle.ErrMismatch) || errors.Is(err, fs.ErrNotExist) || errors.Is(err, io.EOF) || disk.IsMediumError(err)
}

// ConflictError reports that a name of the pack is taken by something that the
// store did not create.
type ConflictError struct {
	Path string
	info disk.Info
}

func (e *ConflictError) Error() string {
	return fmt.Sprintf("%q already exists and was not created by Pollen; move it away or choose another output directory", e.Path)
}

// sortUnique sorts values in place and removes repeats.
func sortUnique[T cmp.Ordered](values []T) []T {
	slices.Sort(values)
	return slices.Compact(values)
}
