package store

import (
	"errors"
	"io/fs"

	"pollen/internal/manifest"
)

// queueImport schedules the missing pieces of a file whose real name is taken by a
// file of the right size, as after a loss of the state directory or a manual copy.
func (p *pack) queueImport(fileIndex int) {
	p.files[fileIndex].importable = true
	p.importQueue = p.appendPiecesIf(p.importQueue, fileIndex, false)
}

// importBatch writes the next queued pieces that verify, as if they had been
// received. The existing files are only read: they are not the store's until
// claimNames has found them identical.
func (s *Store) importBatch() error {
	p := s.pack
	// Whole files go first, because finishing one frees its copy.
	if p == nil || len(p.importQueue) == 0 || len(p.queued)+len(p.hashing) > 0 {
		return nil
	}
	count := min(len(p.importQueue), hashBatchSize/p.header.PieceSize)
	pieces := p.importQueue[:count]
	p.importQueue = p.importQueue[count:]

	var handles handleCache
	readExtent := func(extent manifest.Extent, data []byte) error {
		if file := &p.files[extent.FileIndex]; !file.importable && !file.placed {
			return fs.ErrNotExist
		}
		return p.readRealExtent(&handles, extent, data)
	}
	buffer := make([]byte, p.header.PieceSize)
	for _, piece := range pieces {
		data := buffer[:p.header.PieceLength(piece)]
		proof, err := p.assemblePiece(piece, data, readExtent)
		if err != nil {
			continue // It is fetched like any missing piece.
		}
		if err := s.WritePiece(piece, proof, data); err != nil {
			return errors.Join(err, handles.closeAll())
		}
	}
	return handles.closeAll()
}
