package manifest

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"time"

	"pollen/internal/platform/disk"
	"pollen/internal/protocol/embargo"
	"pollen/internal/protocol/merkle"
)

// Source reads verified pieces from the operator's copy of the files. It keeps
// no file open, so a damaged file can be replaced while the origin runs.
type Source struct {
	// FirstPublished, unless zero, is when the files were first hashed. Header.Published can be later.
	FirstPublished time.Time

	directory string
	header    Header
	table     *Table
	tree      *merkle.Tree
	openFiles disk.OpenFileLimiter
}

// OpenSource returns the Source for the files in directory. encodedTable is
// verified against header; no file is read. Reading an encrypted file needs its key in keys.
func OpenSource(directory string, header Header, encodedTable []byte, keys ...embargo.Key) (*Source, error) {
	table, err := DecodeTable(header, encodedTable, keys...)
	if err != nil {
		return nil, err
	}
	tree, err := table.BuildTree(header)
	if err != nil {
		return nil, err
	}
	return &Source{directory: directory, header: header, table: table, tree: tree}, nil
}

// Directory returns the path of the files.
func (s *Source) Directory() string { return s.directory }

// Header returns the pack's header.
func (s *Source) Header() Header { return s.header }

// Table returns the pack's file table.
func (s *Source) Table() *Table { return s.table }

// PieceHash returns the hash of a piece. It depends only on the piece's bytes,
// so it identifies an unchanged piece across versions.
func (s *Source) PieceHash(pieceIndex int) merkle.Hash { return s.tree.PieceHash(pieceIndex) }

// ReadPiece returns a piece and its proof. data uses buffer if that has the
// capacity. If a file has changed since publishing, the error names the
// piece's files and wraps merkle.ErrMismatch.
func (s *Source) ReadPiece(pieceIndex int, buffer []byte) (proof, data []byte, err error) {
	if s.header.PieceLength(pieceIndex) == 0 {
		return nil, nil, fmt.Errorf("piece %d is not one of %d pieces", pieceIndex, s.header.PieceCount())
	}
	if data, err = s.readData(pieceIndex, buffer); err != nil {
		return nil, nil, err
	}
	if proof, err = s.tree.AppendProof(nil, pieceIndex, data); err != nil {
		var paths []string
		for extent := range s.table.Extents(s.header, pieceIndex) {
			paths = append(paths, s.table.Files[extent.FileIndex].Path)
		}
		return nil, nil, fmt.Errorf("one of the source files %q changed after publishing: %w", paths, err)
	}
	return proof, data, nil
}

func (s *Source) readData(pieceIndex int, buffer []byte) ([]byte, error) {
	s.openFiles.Acquire()
	defer s.openFiles.Release()
	length := s.header.PieceLength(pieceIndex)
	data := slices.Grow(buffer[:0], length)[:length]
	err := s.table.AssemblePiece(s.header, pieceIndex, data, func(extent Extent, part []byte) error {
		file := s.table.Files[extent.FileIndex]
		err := readFileRange(filepath.Join(s.directory, file.Path), extent.FileOffset, part)
		if file.IsUnlocked() {
			file.XORKeyStream(part, part, extent.FileOffset)
		}
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("read source file: %w", err)
	}
	return data, nil
}

func readFileRange(path string, offset int64, data []byte) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	_, err = file.ReadAt(data, offset)
	if errors.Is(err, io.EOF) {
		return fmt.Errorf("%q is shorter than %d bytes: %w", path, offset+int64(len(data)), merkle.ErrMismatch)
	}
	return err
}
