package store

import (
	"errors"

	"pollen/internal/platform/disk"
)

// ownership tells the files that a version has delivered from the member's own files at the same paths.
type ownership struct {
	*layout
	record    record
	metadata  []verifiedMetadata
	isRetired bool
	detector  *editDetector
}

func (l *layout) newOwnership(stored record) ownership {
	return ownership{l, stored, l.readMetadata(), l.isRetired(), newEditDetector([]*layout{l}, l)}
}

// hasDeliveredFile reports whether the version has a file, possibly edited, at the final path of
// fileIndex. record.owned is cleared when in doubt, as after the loss of the record. Such a file
// counts if the version has finished it or holds all of its pieces there, and it is not known to differ.
func (o ownership) hasDeliveredFile(fileIndex int) (bool, error) {
	if o.record.owned.Has(fileIndex) {
		return o.mayBeAtFinalPath(fileIndex)
	}
	first, end := o.header.PieceRange(o.table.Files[fileIndex])
	isWhole := first < end && o.record.held.CountRange(first, end) == end-first && o.metadata[fileIndex].Size != removedSize
	if o.isRetired || !isWhole && !o.metadata[fileIndex].wasFinished() || !o.hasExpectedSize(fileIndex) {
		return false, nil
	}
	if isPartial, err := o.isRegularFile(o.getPartialPath(fileIndex)); isPartial || err != nil {
		return false, err
	}
	if exists, err := o.isFileAtFinalPath(fileIndex); !exists {
		return false, err
	}
	if disk.IsInaccessible(o.checkReadable(o.getFinalPath(fileIndex))) {
		return true, nil
	}
	isEqual, err := o.detector.compareContents(o.getFile(fileIndex))
	return isEqual || errors.Is(err, errMediumFailure), nil
}
