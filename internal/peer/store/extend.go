package store

import (
	"errors"
	"os"
	"slices"

	"pollen/internal/platform/disk"
	"pollen/internal/protocol/manifest"
)

// maxExtension is the most by which one call extends a partial file on a volume without sparse
// files, which writes that many zeros.
const maxExtension = 8 << 20

// errNeedsExtension defers a piece to Run, so that the partner's connection does not wait for the zeros.
var errNeedsExtension = errors.New("the piece is far beyond the end of its partial file")

func (l *layout) needsGradualExtension() bool {
	return slices.ContainsFunc(l.table.Files, func(file manifest.File) bool { return file.Size > maxExtension }) && !l.supportsHoles()
}

func (p *pack) getPartialSize(fileIndex int) int64 {
	info, _ := p.Lstat(p.getPartialPath(fileIndex)) // zero until the file is created
	return info.Size
}

// extendFiles extends the partial files of a piece in steps, until the piece can be written.
func (p *pack) extendFiles(pieceIndex int) error {
	for extent := range p.table.Extents(p.header, pieceIndex) {
		if p.files[extent.FileIndex].isFinalized() {
			continue
		}
		for size := p.getPartialSize(extent.FileIndex) + maxExtension; size < extent.FileOffset; size += maxExtension {
			if err := p.extendFile(extent.FileIndex, size); err != nil {
				return err
			}
		}
	}
	return nil
}

// extendFile locks out piece I/O, which could otherwise write the last byte meanwhile.
func (p *pack) extendFile(fileIndex int, size int64) error {
	p.renameLock.Lock()
	defer p.renameLock.Unlock()
	return p.useFile(fileIndex, os.O_CREATE, func(file disk.File) error {
		info, err := p.Lstat(p.getPartialPath(fileIndex))
		if err != nil || info.Size >= size {
			return err
		}
		_, err = file.WriteAt([]byte{0}, size-1) // Truncate can postpone the zeros until the next write.
		return err
	})
}
