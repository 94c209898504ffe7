package store

import (
	"cmp"
	"errors"
	"io"
	"io/fs"
	"os"
	"runtime"
	"slices"
	"sync"

	"pollen/internal/peer/store/filestate"
	"pollen/internal/peer/store/output"
	"pollen/internal/peer/store/pieces"
	"pollen/internal/platform/disk"
	"pollen/internal/protocol/manifest"
)

const (
	// hashBatchSize is what one worker hashes in one step, in about 5 ms.
	hashBatchSize = 4 << 20
	// minWorkerShare is the least data that is worth waking another thread.
	minWorkerShare = 1 << 20
	// minVersionedSize is the size in bytes below which hashing a file again costs less than tracking its writes.
	minVersionedSize = 16 << 20
)

// isAlreadyHashed reports whether a file is unchanged since this process hashed it, for any
// version. Each of its pieces then has the hash of a verified one, or was compared with it.
func (p *pack) isAlreadyHashed(fileIndex int) bool {
	hashed, exists := p.hashedFiles[p.Table.Files[fileIndex].Path]
	if p.Table.Files[fileIndex].IsEmbargoed() {
		return exists // A correction changes its metadata. It is hashed again after its decryption.
	}
	return exists && p.files[fileIndex].getState() == filestate.Unchecked && hashed.MatchesInfo(p.files[fileIndex].info)
}

// prepareFile corrects what piece hashes do not cover: a file's size, and the
// existence of an empty file. It then notes the file's metadata.
func (p *pack) prepareFile(fileIndex int) (err error) {
	if p.files[fileIndex].getState() == filestate.Modified && p.Table.Files[fileIndex].Size > 0 && p.isUnreadable(fileIndex) {
		p.markUnreadable(fileIndex)
		return fs.ErrPermission // The cached handle stays open, so that agreed swaps can still read the file.
	}
	if err := p.closeFile(fileIndex); err != nil {
		return err
	}
	file, size := &p.files[fileIndex], p.Table.Files[fileIndex].Size
	err = p.readFileInfo(fileIndex)
	hasRightSize, isUnrepairable := err == nil && file.info.Type.IsRegular() && file.info.Size == size, err != nil && size > 0
	if hasRightSize || isUnrepairable {
		return err
	}
	if err := output.CheckVersionPresent(p.Version); err != nil {
		return err
	}
	if err := p.MakePartialDirectory(); err != nil {
		return err
	}
	if file.isFinalized() {
		if p.isGrowing(fileIndex, file.info) {
			return errGrowing
		}
		if err := p.displaceFile(fileIndex, nil); err != nil {
			return err
		}
	}
	if err := p.useFile(fileIndex, os.O_CREATE, func(file disk.File) error { return file.Truncate(size) }); err != nil {
		return err
	}
	if err := p.useFile(fileIndex, 0, disk.File.Sync); err != nil {
		return err
	}
	file.info, err = p.Lstat(p.GetPartialPath(fileIndex))
	return err
}

// closeFile closes a file's handle, since its name may now refer to another file.
func (p *pack) closeFile(fileIndex int) error {
	if !p.handles.IsOpen(fileIndex) {
		return nil
	}
	p.renameLock.Lock()
	defer p.renameLock.Unlock()
	return p.handles.CloseFile(fileIndex)
}

// countHashWorkers follows GOMAXPROCS, which a peer lowers on a slow link; more
// workers than that would only delay its swaps.
func (p *pack) countHashWorkers() int { return min(p.workerCount, runtime.GOMAXPROCS(0)) }

func (p *pack) countWorkersFor(pieceCount int) int {
	return min(p.countHashWorkers(), 1+int(p.Header.PieceOffset(pieceCount)/minWorkerShare))
}

func (p *pack) countBatchPieces() int {
	return p.countHashWorkers() * hashBatchSize / p.Header.PieceSize
}

// findDamage hashes pieces. One that a locked file keeps from being read is not damaged.
func (p *pack) findDamage(pieceIndexes []int) ([]int, error) {
	workerCount := p.countWorkersFor(len(pieceIndexes))
	var lockedFiles sync.Map // file index by piece
	damaged, err := pieces.HashPieces(p.Layout, pieceIndexes, p.hashBuffers[:workerCount], p.tags, func(extent manifest.Extent, data []byte) error {
		err := p.readExtent(extent, data)
		if err == nil {
			p.noteHashedChecksum(extent, data)
		}
		if !disk.IsInaccessible(err) {
			return err
		}
		lockedFiles.Store(p.FindPiece(extent), extent.FileIndex)
		return io.EOF // It makes pieces.HashPieces continue and return the piece.
	})
	return slices.DeleteFunc(damaged, func(piece int) bool {
		fileIndex, isLocked := lockedFiles.Load(piece)
		if isLocked {
			p.blockFilesOfPiece(piece, fileIndex.(int))
		}
		return isLocked
	}), err
}

// scanIntactFiles finds the files that were edited, replaced or deleted.
func (p *pack) scanIntactFiles() (err error) {
	files := slices.Collect(p.intact.Union(p.embargoed).All())
	for position, isUnchanged := range mapFiles(p, files, p.isUnchanged) {
		switch index := files[position]; {
		case isUnchanged:
		case p.finished.Has(index) && p.acceptAttributeChange(index) && !p.isUnreadable(index):
			err = errors.Join(err, p.recordFinishedFiles(index))
		default:
			if p.embargoed.Has(index) {
				delete(p.hashedFiles, p.Table.Files[index].Path)
			}
			if p.applyEvent(index, filestate.EventModified); !p.isWhole(index) {
				p.addSuspectPieces([]int{index}, 0)
			}
		}
	}
	return err
}

// readFileInfo sets a file's info and dataVersion.
func (p *pack) readFileInfo(fileIndex int) (err error) {
	file, path := &p.files[fileIndex], p.getCurrentPath(fileIndex)
	if file.isFinalized() && p.Table.Files[fileIndex].Size >= minVersionedSize {
		file.dataVersion = p.ReadDataVersion(path)
	}
	file.info, err = p.Lstat(path)
	return err
}

// acceptAttributeChange updates info if the file has a new change time but the same data, as
// after a player has set an extended attribute. It reports whether it did.
func (p *pack) acceptAttributeChange(fileIndex int) bool {
	file, path := &p.files[fileIndex], p.GetFinalPath(fileIndex)
	info, err := p.Lstat(path)
	expected := file.info
	expected.Changed = info.Changed
	hasOnlyNewChangeTime := err == nil && info == expected
	if !hasOnlyNewChangeTime || file.dataVersion == (disk.DataVersion{}) || p.ReadDataVersion(path) != file.dataVersion {
		return false
	}
	file.info = info
	return true
}

// isUnchanged compares a file's metadata with that from before it was hashed.
func (p *pack) isUnchanged(fileIndex int) bool {
	info, err := p.Lstat(p.getCurrentPath(fileIndex))
	return err == nil && info == p.files[fileIndex].info
}

// withdrawPieces durably clears Record.Held for pieces, and all those of their files that are gone.
// It returns the ones that were held. No file loses its final path here: any one of a
// piece's files may be the wrong one.
func (p *pack) withdrawPieces(pieceIndexes []int) (withdrawn []int, err error) {
	if err := p.MakePartialDirectory(); err != nil {
		return nil, err
	}
	lost, err := p.releaseMissingFiles(p.ListFiles(pieceIndexes))
	if err := cmp.Or(err, p.FindOutput()); err != nil { // The files of an unplugged drive are missing, but not lost.
		return nil, err
	}
	for _, piece := range slices.Concat(pieceIndexes, lost) {
		if !p.record.Held.Clear(piece) {
			continue
		}
		withdrawn = append(withdrawn, piece)
		files, event := p.ListFiles([]int{piece}), filestate.EventOwnPieceLost
		if len(files) > 1 {
			event = filestate.EventSharedPieceLost
		}
		for _, index := range files {
			p.files[index].missingCount++
			p.applyEvent(index, event)
		}
	}
	return withdrawn, p.saveRecord()
}

// releaseMissingFiles closes files, and returns the pieces of the finalized ones that are
// no longer regular files.
func (p *pack) releaseMissingFiles(files []int) (lost []int, err error) {
	for _, index := range files {
		if err := p.closeFile(index); err != nil {
			return nil, err
		}
		if !p.files[index].isFinalized() {
			continue
		}
		exists, err := p.MayBeAtFinalPath(index)
		if err == nil && !exists {
			lost = p.AppendPieces(lost, index)
			err = p.releaseFinalPath(index, filestate.EventVacated, skipMove)
		}
		if err != nil {
			return nil, err
		}
	}
	return lost, nil
}
