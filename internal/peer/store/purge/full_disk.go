package purge

import (
	"errors"
	"path/filepath"
	"slices"

	"pollen/internal/peer/store/edits"
	"pollen/internal/peer/store/fileio"
	"pollen/internal/peer/store/layout"
	"pollen/internal/peer/store/output"
	"pollen/internal/peer/store/ownership"
	"pollen/internal/peer/store/pieces"
	"pollen/internal/peer/store/reclaim"
	"pollen/internal/peer/store/selection"
	"pollen/internal/peer/store/space"
	"pollen/internal/peer/store/takedown"
	"pollen/internal/platform/disk"
	"pollen/internal/protocol/trace"
)

// ReclaimSpace frees removed, retained and reserved space when a full disk keeps a store from
// opening. The caller must have locked stateDirectory. recorder may be nil. The stores
// of openPackNames delete their own removed files, and keep the pieces that they owe.
func ReclaimSpace(fileSystem disk.FS, stateDirectory string, recorder *trace.Recorder, openPackNames ...string) {
	if location, err := layout.ReadLocation(fileSystem, stateDirectory); err == nil && output.FindOtherState(location) == "" {
		packs, _ := location.ListPacks()
		for _, pack := range packs {
			if !slices.Contains(openPackNames, pack.PackName) {
				DeleteRemovedFiles(pack, NewTracer(recorder))
			}
		}
		space.HalveReserveFile(fileSystem, location.StateDirectory)
		_ = reclaim.FreeSpace(location, space.MinFreeBytes) // Open repeats it.
	}
}

// DeleteRemovedFiles is the removal for a disk that is too full to load the storage. The next
// load finds the files missing, and the pieces that they shared are fetched again.
func DeleteRemovedFiles(l layout.Location, traceRemoval Tracer) {
	if len(takedown.Read(l).Digests) == 0 && !selection.HasRemoveRule(l) {
		return
	}
	packLayout, err := l.ReadActiveLayout()
	if err != nil {
		return
	}
	_ = unlinkRemovedFiles(packLayout, traceRemoval)
}

// unlinkRemovedFiles deletes the removed files that are not edited, and the partial ones that have more
// than shared pieces. The member's own files stay.
func unlinkRemovedFiles(l *layout.Layout, traceRemoval Tracer) error {
	record, _, recordErr := pieces.DecodeRecordFile(l.Version)
	written, listErr := ownership.ReadWrittenList(l.Location)
	occupants, occupantsErr := ownership.ReadOccupants(l.Location)
	err := errors.Join(fileio.IgnoreNotExist(recordErr), listErr, occupantsErr)
	preferences := selection.ReadPreferences(l)
	detector := edits.NewDetector([]*layout.Layout{l}, l)
	var deleted []int
	for index, file := range l.Table.Files {
		if preferences[index] != selection.PreferRemove {
			continue
		}
		var delivered *edits.DeliveredFile
		if (record.Owned.Has(index) || occupants.IsLocked(file.Path)) && written.HasFile(l.GetFile(index)) {
			delivered, _ = detector.FindDeliveredFile(file.Path) // An unreadable file stays.
		}
		removed, statErr := fileio.InspectFile(l.FS, l.GetPartialPath(index))
		if delivered != nil {
			removed = delivered.Checked
		} else if statErr != nil || record.Held.CountRange(l.Header.PieceRange(file)) <= layout.EdgePieceCount {
			continue
		}
		TraceDeletion(l, traceRemoval, index, record.Held)
		removeErr := errors.Join(removed.Remove(l.FS), l.SyncDirectory(filepath.Dir(removed.Path)))
		if err = errors.Join(err, removeErr); removeErr == nil && delivered != nil {
			deleted = append(deleted, index)
		}
	}
	if len(deleted) > 0 { // Otherwise a later selection.PreferSkip would restore them as delivered files.
		err = errors.Join(err, disownDeletedFiles(l, deleted))
	}
	return errors.Join(err, ownership.EndAbsentFiles(l.Location, func(entry ownership.WrittenFile) bool { return entry.PackName == l.PackName }))
}
