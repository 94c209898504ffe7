package correction

import (
	"cmp"
	"errors"
	"sync"

	"pollen/internal/peer/store/fileio"
	"pollen/internal/peer/store/layout"
	"pollen/internal/peer/store/output"
	"pollen/internal/peer/store/pieces"
	"pollen/internal/platform/disk"
	"pollen/internal/protocol/manifest"
)

// Archive reads the pieces of superseded versions, so that their open swaps can be
// settled. It loads file tables and spools on demand. It is safe for concurrent use.
type Archive struct {
	mutex    sync.Mutex
	versions []*layout.Version // nil until loaded
	layouts  []*layout.Layout
	spools   map[*layout.Version]*pieces.Spool
}

// SpoolPiece must follow ReadPiece. It ignores errors, so that a removal works on a full disk.
func (a *Archive) SpoolPiece(older *layout.Version, pieceIndex int, proof, data []byte) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for _, spool := range a.spools {
		if spool.Directory == older.Directory && !spool.Held.Has(pieceIndex) && spool.WritePiece(pieceIndex, proof, data) == nil {
			_ = spool.CommitPieces([]int{pieceIndex})
		}
	}
}

// ReadPiece fills data with a verified piece of the version with header, and returns its proof. It returns ErrNotStored
// only if the output directory of current is present.
func (a *Archive) ReadPiece(current *layout.Version, header manifest.Header, pieceIndex int, data []byte) ([]byte, error) {
	if len(data) == 0 {
		return nil, ErrNotStored
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	readers, err := a.listReadersLocked(current.Location, header, pieceIndex)
	if err != nil {
		return nil, err
	}
	for _, reader := range readers {
		proof, err := reader.ReadPiece(pieceIndex, data)
		if !fileio.IsDataLoss(err) {
			return proof, err
		}
	}
	// The files of an unplugged drive are missing, but not lost.
	if err := output.CheckVersionPresent(current); err != nil {
		return nil, err
	}
	return nil, ErrNotStored
}

// ReadClosedPiece is Archive.ReadPiece for any version of the pack called packName, which has no open Store.
func ReadClosedPiece(fileSystem disk.FS, stateDirectory, packName string, header manifest.Header, pieceIndex int, data []byte) ([]byte, error) {
	root, err := layout.ReadLocation(fileSystem, stateDirectory)
	if err != nil {
		return nil, err
	}
	var archive Archive
	defer func() { _ = archive.Unload() }() // Nothing was written.
	if err := archive.loadLocked(root.SelectPack(packName)); err != nil || len(archive.versions) == 0 {
		return nil, cmp.Or(err, ErrNotStored)
	}
	return archive.ReadPiece(archive.versions[len(archive.versions)-1], header, pieceIndex, data)
}

// listReadersLocked returns the spools and files that may have a piece.
func (a *Archive) listReadersLocked(location layout.Location, header manifest.Header, pieceIndex int) ([]pieceReader, error) {
	if err := a.loadLocked(location); err != nil {
		return nil, err
	}
	var readers []pieceReader
	for _, version := range a.versions {
		if version.Header.ContentID() != header.ContentID() {
			continue
		}
		if a.spools[version] == nil {
			opened, err := pieces.OpenSpool(version)
			if err != nil {
				return nil, err
			}
			a.spools[version] = opened
		}
		if spool := a.spools[version]; spool.Held.Has(pieceIndex) {
			readers = append(readers, spool)
		}
	}
	for _, packLayout := range a.layouts {
		if packLayout.Header.Root == header.Root {
			readers = append(readers, pieces.NewFinder(packLayout, a.layouts))
		}
	}
	return readers, nil
}

func (a *Archive) loadLocked(location layout.Location) error {
	if a.versions != nil {
		return nil
	}
	versions, err := location.ListVersions()
	if err != nil {
		return err
	}
	layouts, err := layout.ReadLayouts(versions)
	if err != nil {
		return err
	}
	a.versions, a.layouts, a.spools = versions, layouts, map[*layout.Version]*pieces.Spool{}
	return nil
}

// Unload frees the file tables and closes the spools.
func (a *Archive) Unload() (err error) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for _, spool := range a.spools {
		err = errors.Join(err, spool.Close())
	}
	a.versions, a.layouts, a.spools = nil, nil, nil
	return err
}

// ErrNotStored reports that no spool or file has the bytes of a piece.
var ErrNotStored = errors.New("the piece is no longer stored")

// pieceReader is a spool or a finder.
type pieceReader interface {
	ReadPiece(pieceIndex int, data []byte) (proof []byte, err error)
}
