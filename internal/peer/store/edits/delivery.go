package edits

import (
	"errors"

	"pollen/internal/peer/store/fileio"
	"pollen/internal/peer/store/layout"
	"pollen/internal/peer/store/pieces"
	"pollen/internal/platform/disk"
)

// Deliveries tells the files that a version has delivered from the member's own files at the same paths.
type Deliveries struct {
	*layout.Layout
	record    pieces.Record
	stamps    []Stamp
	IsRetired bool
	detector  *Detector
}

// NewDeliveries takes the record of l.
func NewDeliveries(l *layout.Layout, stored pieces.Record) Deliveries {
	return Deliveries{l, stored, ReadStamps(l.Version), l.IsRetired(), NewDetector([]*layout.Layout{l}, l)}
}

// HasDeliveredFile reports whether the version has a file, possibly edited, at the final path of
// fileIndex. Record.Owned is cleared when in doubt, as after the loss of the record. Such a file
// counts if the version has finished it or holds all of its pieces there, and it is not known to differ.
func (o Deliveries) HasDeliveredFile(fileIndex int) (bool, error) {
	if o.record.Owned.Has(fileIndex) {
		return o.MayBeAtFinalPath(fileIndex)
	}
	first, end := o.Header.PieceRange(o.Table.Files[fileIndex])
	isWhole := first < end && o.record.Held.CountRange(first, end) == end-first && o.stamps[fileIndex].Size != RemovedSize
	mayBeDelivered := isWhole || o.stamps[fileIndex].WasFinished()
	if o.IsRetired || !mayBeDelivered || !o.HasExpectedSize(fileIndex) {
		return false, nil
	}
	if isPartial, err := fileio.IsRegularFile(o.FS, o.GetPartialPath(fileIndex)); isPartial || err != nil {
		return false, err
	}
	if exists, err := o.IsFileAtFinalPath(fileIndex); !exists {
		return false, err
	}
	if disk.IsInaccessible(fileio.CheckReadable(o.FS, o.GetFinalPath(fileIndex))) {
		return true, nil
	}
	isEqual, err := o.detector.compareContents(o.GetFile(fileIndex))
	return isEqual || errors.Is(err, fileio.ErrMediumFailure), nil
}
