package store

import (
	"bytes"
	"errors"
	"fmt"
	"path"

	"pollen/internal/peer/store/correction"
	"pollen/internal/peer/store/edits"
	"pollen/internal/peer/store/fileio"
	"pollen/internal/peer/store/filestate"
	"pollen/internal/peer/store/layout"
	"pollen/internal/peer/store/ownership"
	"pollen/internal/peer/store/pieces"
	"pollen/internal/peer/store/space"
	"pollen/internal/protocol/manifest"
)

// maxDeferredSize bounds the memory, in bytes, of the pieces that wait for a file to be
// displaced. Further ones are fetched again.
const maxDeferredSize = 4 * hashBatchSize

// mismatchError reports that a finalized file does not have the bytes of a verified piece.
type mismatchError struct {
	fileIndex int
	readErr   error // fileio.ErrMediumFailure if the bytes were unreadable, otherwise nil
}

func (e *mismatchError) Error() string {
	return fmt.Sprintf("file %d differs from a verified piece", e.fileIndex)
}

func isMismatch(err error) bool {
	_, isFound := errors.AsType[*mismatchError](err)
	return isFound
}

// deferredPiece is a piece whose write failed with a mismatchError.
type deferredPiece struct {
	index int
	data  []byte // nil beyond maxDeferredSize
}

// compareExtent replaces a write to a finalized file. The hash of a piece cannot
// tell which of its files is wrong, but the right bytes can.
func (p *pack) compareExtent(extent manifest.Extent, expected []byte) error {
	info, _ := p.Lstat(p.GetFinalPath(extent.FileIndex)) // before the read, since a copy may end in between
	actual := make([]byte, len(expected))
	err := p.readFileExtent(extent, actual)
	if fileio.IsDamage(err) || err == nil && !bytes.Equal(actual, expected) {
		if p.isGrowing(extent.FileIndex, info) {
			return errGrowing
		}
		return &mismatchError{extent.FileIndex, fileio.FilterMediumError(err)}
	}
	return err
}

func (s *Store) deferPieceLocked(pieceIndex int, data []byte) {
	if s.config.Header.PieceOffset(len(s.deferred)) >= maxDeferredSize {
		data = nil
	}
	s.deferred = append(s.deferred, deferredPiece{pieceIndex, bytes.Clone(data)})
	s.wakeup.Notify()
}

// writeDeferred makes the deferred pieces pending.
func (s *Store) writeDeferred() error {
	s.mutex.Lock()
	deferred := s.deferred
	s.deferred = nil
	s.mutex.Unlock()
	for _, piece := range deferred {
		if piece.data == nil {
			s.announceWithdrawn([]int{piece.index})
			continue
		}
		// This reopens the piece's files, and withdraws the pieces of the missing ones.
		if err := s.withdrawPieces([]int{piece.index}); err != nil {
			return err
		}
		if err := s.pack.displaceAndWrite(piece.index, piece.data); err != nil {
			return err
		}
		s.mutex.Lock()
		s.pending = append(s.pending, piece.index)
		s.mutex.Unlock()
	}
	return nil
}

// displaceAndWrite writes a piece, after displacing each file that differs from it.
func (p *pack) displaceAndWrite(pieceIndex int, data []byte) error {
	for {
		err := p.WritePiece(pieceIndex, nil, data)
		mismatch, isMismatch := errors.AsType[*mismatchError](err)
		if !isMismatch {
			return err
		}
		if err := p.displaceFile(mismatch.fileIndex, mismatch.readErr); err != nil {
			return err
		}
	}
}

// displaceFile vacates the final path of a finalized file whose own bytes are wrong. The
// file is kept, and a copy of it becomes the partial file, so its right pieces stay held.
// readErr is mismatchError.readErr.
func (p *pack) displaceFile(fileIndex int, readErr error) error {
	move, err := p.prepareDisplacement(fileIndex, readErr)
	if err != nil {
		return err
	}
	if err := p.releaseFinalPath(fileIndex, filestate.EventVacated, move); err != nil {
		return err
	}
	return p.saveRecord()
}

// prepareDisplacement copies the file without renameLock, and returns the renames that need it.
func (p *pack) prepareDisplacement(fileIndex int, readErr error) (moveFunc, error) {
	exists, err := p.IsFileAtFinalPath(fileIndex)
	if !exists {
		return skipMove, err
	}
	info, err := p.Lstat(p.GetFinalPath(fileIndex))
	if err != nil {
		return nil, err
	}
	if !p.record.Owned.Has(fileIndex) {
		return nil, &fileio.ConflictError{Path: p.GetFinalPath(fileIndex), Info: info}
	}
	outdated, err := p.findOutdatedFile(fileIndex)
	if errors.Is(err, fileio.ErrMediumFailure) {
		readErr = err
	} else if err != nil {
		return nil, err
	}
	isOnlyUnreadable := readErr != nil && p.files[fileIndex].stamp.MatchesInfo(info) && fileio.CheckUnlocked(p.FS, p.GetFinalPath(fileIndex)) == nil
	written, err := ownership.ReadWrittenList(p.Location)
	if err != nil {
		return nil, err
	}
	hasNoEdit := isOnlyUnreadable && written.HasFile(p.GetFile(fileIndex))
	cannotBeRetained := outdated != nil && written.HasFile(outdated.TableFile) && errors.Is(p.CheckFreeSpace(info.Size), space.ErrNoSpace)
	if hasNoEdit || cannotBeRetained {
		return func(_, finalPath string) error {
			return errors.Join(pieces.MoveToPartial(p.Layout, fileio.CheckedFile{Path: finalPath, Info: info}, fileIndex), p.SyncDirectory(p.PartialDirectory))
		}, nil
	}
	copyPath, err := pieces.MakeRepairCopy(p.Layout, p.GetFinalPath(fileIndex), fileIndex)
	return func(partialPath, _ string) error {
		if err := errors.Join(p.Rename(copyPath, partialPath), p.SyncDirectory(p.PartialDirectory)); err != nil {
			return err
		}
		if outdated == nil && readErr != nil {
			return p.finishVacating(fileIndex, readErr)
		}
		return p.vacateFinalPath(fileIndex, outdated)
	}, err
}

// finishDisplacement completes a displaceFile or pieces.TrimFile that a crash interrupted, given an
// owned file that has a partial file or is gone. A whole, identical file is being imported instead.
func (p *pack) finishDisplacement(fileIndex int) error {
	switch exists, err := p.IsFileAtFinalPath(fileIndex); {
	case err != nil:
		return err
	case !exists: // The rename must be durable before Record.Owned is cleared.
		if p.CheckDirectory(path.Dir(p.Table.Files[fileIndex].Path)) != nil {
			return nil
		}
		return p.SyncFinalPath(fileIndex)
	case p.HasMarker(layout.TrimmingMarkerName) && edits.IsUnmodified(p.Layout, fileIndex, p.files[fileIndex].stamp):
		if written, err := ownership.ReadWrittenList(p.Location); !written.HasFile(p.GetFile(fileIndex)) {
			return err // A removal never deletes the member's own file.
		}
		if current, err := p.findCurrentFile(p.Table.Files[fileIndex].Path); current != nil {
			return p.finishVacating(fileIndex, current.Checked.Remove(p.FS))
		} else if err != nil {
			return p.finishVacating(fileIndex, err)
		}
	case !p.isOccupied(fileIndex) && p.files[fileIndex].missingCount == 0 && fileio.IsDurableCopy(p.FS, p.GetFinalPath(fileIndex), p.GetPartialPath(fileIndex)):
		return nil
	}
	outdated, err := p.findOutdatedFile(fileIndex)
	if err != nil {
		return p.finishVacating(fileIndex, err)
	}
	return p.vacateFinalPath(fileIndex, outdated)
}

// findOutdatedFile returns the file of a superseded version at the final path of
// fileIndex, or nil if the file at that path is an edit.
func (p *pack) findOutdatedFile(fileIndex int) (*edits.DeliveredFile, error) {
	if p.files[fileIndex].stamp != (edits.Stamp{}) {
		return nil, nil // It was verified in this version, so it cannot be a file of an older one.
	}
	return p.findSupersededFile(p.Table.Files[fileIndex].Path)
}

func (p *pack) findSupersededFile(tablePath string) (*edits.DeliveredFile, error) {
	if p.detector == nil {
		superseded, err := p.ListSuperseded()
		if err != nil {
			return nil, err
		}
		layouts, err := layout.ReadLayouts(superseded)
		if err != nil {
			return nil, err
		}
		p.detector = edits.NewDetector(layouts, p.Layout)
	}
	return p.detector.FindDeliveredFile(tablePath)
}

// findCurrentFile is edits.Detector.FindDeliveredFile for the version of p.
func (p *pack) findCurrentFile(tablePath string) (*edits.DeliveredFile, error) {
	return edits.NewDetector([]*layout.Layout{p.Layout}, p.Layout).FindDeliveredFile(tablePath)
}

// hasCurrentContents fails only with fileio.ErrMediumFailure.
func (p *pack) hasCurrentContents(tablePath string) (bool, error) {
	file, err := p.findCurrentFile(tablePath)
	return file != nil, err
}

func (p *pack) vacateFinalPath(fileIndex int, outdated *edits.DeliveredFile) error {
	written, err := ownership.ReadWrittenList(p.Location)
	if err == nil {
		err = p.moveDisplacedFile(p.Table.Files[fileIndex].Path, outdated, written)
	}
	return p.finishVacating(fileIndex, err)
}

// moveDisplacedFile retains the file at tablePath as outdated or, if that is nil or the member's own, keeps it as an edit.
func (p *pack) moveDisplacedFile(tablePath string, outdated *edits.DeliveredFile, written ownership.WrittenList) error {
	if outdated != nil && written.HasFile(outdated.TableFile) {
		return errors.Join(outdated.Layout.PreparePartialDirectory(), correction.RetainFile(*outdated))
	}
	info, err := p.Lstat(p.GetOutputPath(tablePath))
	if err == nil {
		err = p.recordIfShortened(tablePath, info.Size)
	}
	if err != nil {
		return err
	}
	return edits.KeepEdit(p.Layout, tablePath, edits.ComputeEditLimit(info.Size))
}

// finishVacating takes the result of moving a file from its final path. It makes that move
// durable, or else the file an occupant.
func (p *pack) finishVacating(fileIndex int, moveErr error) error {
	if moveErr == nil {
		return p.SyncFinalPath(fileIndex)
	}
	if err := p.addOccupantAfter(moveErr, p.Table.Files[fileIndex].Path, p.occupants); err != nil {
		return err
	}
	return p.setOccupants(p.occupants)
}
