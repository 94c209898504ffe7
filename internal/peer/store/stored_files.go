package store

import (
	"slices"

	"pollen/internal/peer/store/fileio"
	"pollen/internal/peer/store/inventory"
	"pollen/internal/peer/store/layout"
	"pollen/internal/peer/store/output"
	"pollen/internal/peer/store/pieces"
	"pollen/internal/peer/store/selection"
	"pollen/internal/protocol/bitmap"
	"pollen/internal/protocol/manifest"
)

// StoredFiles reads the version that describes a pack's files while no Store can: between two versions, until the file table
// of a correction has arrived, and during a move. It writes nothing, verifies every piece, and is immutable.
type StoredFiles struct {
	// layouts has that version in each directory that may have some of its files.
	layouts   []*layout.Layout
	selection *selection.Selection
	held      *bitmap.Bitmap
}

// ReadStoredFiles takes the pack, and the directory to which its files may be moving, from target. It fails with
// layout.ErrNoTable before the first file table, and with layout.ErrOutputUnavailable while the files' drive is absent.
func ReadStoredFiles(target layout.Location) (*StoredFiles, error) {
	source, err := layout.ReadLocation(target.FS, target.StateDirectory)
	if err == nil {
		err = source.FindOutput()
	}
	if err != nil {
		return nil, err
	}
	source.Cache = target.Cache
	active, err := source.SelectPack(target.PackName).ReadActiveLayout()
	if err != nil {
		return nil, err
	}
	target.Cache.AddLayout(active)
	stored := &StoredFiles{layouts: []*layout.Layout{active}}
	involved, _ := output.ReadMoveFile(source) // none outside a move
	for _, directory := range append(involved, target) {
		if !slices.ContainsFunc(stored.layouts, func(known *layout.Layout) bool { return known.OutputDirectory == directory.OutputDirectory }) {
			stored.layouts = append(stored.layouts, active.Relocate(directory))
		}
	}
	record, _, err := pieces.DecodeRecordFile(active.Version)
	if err == nil {
		stored.held = record.Held
		stored.selection, err = selection.Load(active, nil)
	}
	if err != nil {
		return nil, err
	}
	return stored, nil
}

// Header returns that of the stored version.
func (s *StoredFiles) Header() manifest.Header { return s.layouts[0].Header }

// Selection is like Store.Selection, as of ReadStoredFiles.
func (s *StoredFiles) Selection() *selection.Selection { return s.selection }

// Held is like Store.Held, as of ReadStoredFiles.
func (s *StoredFiles) Held() *bitmap.Bitmap { return s.held.Clone() }

// ListFiles is like Store.ListFiles.
func (s *StoredFiles) ListFiles() ([]inventory.FileProgress, error) {
	return inventory.ReadFileProgress(s.layouts[0])
}

// ReadPiece is like Store.ReadPiece. It looks for each file anew, because a move takes them one by one.
func (s *StoredFiles) ReadPiece(pieceIndex int, buffer []byte) (proof, data []byte, err error) {
	finder := pieces.NewFinder(s.layouts[0], nil)
	for _, fileIndex := range finder.ListFiles([]int{pieceIndex}) {
		var paths []string
		for _, directory := range s.layouts {
			paths = append(paths, directory.GetPartialPath(fileIndex), directory.GetFinalPath(fileIndex))
		}
		finder.Paths[fileIndex] = slices.DeleteFunc(paths, func(path string) bool {
			exists, _ := fileio.IsRegularFile(finder.FS, path) // false after an error
			return !exists
		})
	}
	length := finder.Header.PieceLength(pieceIndex)
	data = slices.Grow(buffer[:0], length)[:length]
	proof, err = finder.ReadPiece(pieceIndex, data)
	return proof, data, err
}
