package store

import (
	"errors"
	"fmt"
	"slices"

	"pollen/internal/bitmap"
	"pollen/internal/manifest"
	"pollen/internal/merkle"
	"pollen/internal/trace"
)

// An archive is limited to this fraction of its pack, or to minArchiveLimit bytes.
const (
	archiveLimitRatio = 200
	minArchiveLimit   = 4 << 20
)

// ErrOutdatedHeader is the error of OpenArchives for a header that is older than the
// stored version. Nothing is deleted in that case.
var ErrOutdatedHeader = errors.New("a newer catalog is required")

// OpenSwaps describes the unsettled swaps of one version.
type OpenSwaps struct {
	Count int
	// OwedPieces are those that partners are known to have requested.
	OwedPieces []int
	// MayOweAnyPiece is set if a partner's answer, and so its request, may have been lost.
	MayOweAnyPiece bool
}

// OpenSwapsFunc returns the OpenSwaps of the version with header.
type OpenSwapsFunc func(header manifest.Header) OpenSwaps

// Archive holds the header and the owed pieces of a superseded version, so that its
// open swaps can still be settled. It is read-only and safe for concurrent use.
type Archive struct{ spool *spool }

// OpenArchives archives the stored version that config.Header supersedes, deletes
// the archives without open swaps and opens the others. It must precede Open, which
// discards the superseded pieces.
func OpenArchives(config Config, findOpenSwaps OpenSwapsFunc) ([]Archive, error) {
	archives, err := openArchives(config, findOpenSwaps)
	if err == nil {
		return archives, nil
	}
	for _, archive := range archives {
		err = errors.Join(err, archive.Close())
	}
	return nil, fmt.Errorf("open storage: %w", ExplainNoSpace(err))
}

// openArchives returns the archives that it opened even with an error.
func openArchives(config Config, findOpenSwaps OpenSwapsFunc) (archives []Archive, err error) {
	source := newStore(config)
	location, err := prepareLocation(source.config.FileSystem, config.StateDirectory, config.OutputDirectory)
	if err != nil {
		return nil, err
	}
	if err := source.archiveNewestVersion(location, findOpenSwaps); err != nil {
		return nil, err
	}
	versions, err := location.listWithPrefix(archivePrefix)
	if err != nil {
		return nil, err
	}
	for _, version := range versions {
		if findOpenSwaps(version.header).Count == 0 || version.header.Version >= config.Header.Version {
			if err := location.removeFlatDirectory(version.directory); err != nil {
				return archives, err
			}
			continue
		}
		spool, err := openSpool(version)
		if err != nil {
			return archives, err
		}
		for piece := range spool.held.All() {
			config.Trace.Record(trace.Event{Kind: trace.PieceRestored, Content: version.header.ContentID(), Piece: uint64(piece), Length: 1})
		}
		archives = append(archives, Archive{spool})
	}
	return archives, nil
}

// archiveNewestVersion does nothing once the superseding version has been added, so
// it is repeated exactly until it has succeeded.
func (s *Store) archiveNewestVersion(location location, findOpenSwaps OpenSwapsFunc) error {
	versions, err := location.listVersions()
	if len(versions) == 0 {
		return err
	}
	switch s.version = versions[len(versions)-1]; {
	case s.version.header.Version > s.config.Header.Version:
		return fmt.Errorf("%s holds version %d of the pack, but the catalog names version %d: %w",
			location.stateDirectory, s.version.header.Version, s.config.Header.Version, ErrOutdatedHeader)
	case s.version.header.Version == s.config.Header.Version:
		return nil
	}
	header := s.version.header
	swaps := findOpenSwaps(header)
	if swaps.Count == 0 {
		return nil
	}
	storage, held, err := s.loadStorage()
	if err != nil {
		return err
	}
	return errors.Join(writeArchive(location.newVersion(archivePrefix, header), storage, swaps.choosePieces(header, held)), storage.close())
}

// choosePieces returns the held pieces to archive, within the size limit.
func (s OpenSwaps) choosePieces(header manifest.Header, held *bitmap.Bitmap) []int {
	maxCount := int(max(header.TotalSize/archiveLimitRatio, minArchiveLimit) / int64(header.PieceSize))
	if s.MayOweAnyPiece && held.Count() <= maxCount {
		return slices.Collect(held.All())
	}
	pieces := slices.DeleteFunc(sortUnique(slices.Clone(s.OwedPieces)), func(piece int) bool { return !held.Has(piece) })
	return pieces[:min(len(pieces), maxCount)]
}

// writeArchive omits the pieces that are unreadable.
func writeArchive(archive *version, source pieceStorage, pieces []int) error {
	if err := archive.writeHeader(); err != nil {
		return err
	}
	spool, err := openSpool(archive)
	if err != nil {
		return err
	}
	header := archive.header
	buffer := make([]byte, header.PieceSize)
	for _, piece := range slices.DeleteFunc(pieces, spool.held.Has) {
		data := buffer[:header.PieceLength(piece)]
		proof, err := source.readPiece(piece, data)
		if err != nil {
			continue
		}
		if err := spool.writePiece(piece, proof, data); err != nil {
			return errors.Join(err, spool.close())
		}
	}
	return errors.Join(spool.file.Sync(), spool.close())
}

// Header returns the header of the superseded version.
func (a Archive) Header() manifest.Header { return a.spool.header }

// ReadPiece returns a piece, in buffer, and its proof. The length of buffer is the
// piece size. An absent or damaged piece is ErrNotHeld.
func (a Archive) ReadPiece(pieceIndex int, buffer []byte) (proof, data []byte, err error) {
	if a.spool.held.Has(pieceIndex) {
		data = buffer[:a.spool.header.PieceLength(pieceIndex)]
		if proof, err = a.spool.readPiece(pieceIndex, data); !errors.Is(err, merkle.ErrMismatch) {
			return proof, data, err
		}
	}
	return nil, nil, fmt.Errorf("read piece %d in %s: %w", pieceIndex, a.spool.directory, ErrNotHeld)
}

// Close closes the archive's file.
func (a Archive) Close() error { return a.spool.close() }
