package correction

import (
	"cmp"
	"encoding/json"
	"errors"
	"slices"

	"pollen/internal/peer/store/edits"
	"pollen/internal/peer/store/filestate"
	"pollen/internal/peer/store/layout"
	"pollen/internal/peer/store/lineage"
	"pollen/internal/peer/store/ownership"
	"pollen/internal/peer/store/space"
	"pollen/internal/platform/disk"
	"pollen/internal/platform/sorted"
	"pollen/internal/protocol/bitmap"
)

func (h *handover) writeChanges() error {
	changes := lineage.Changes{Format: lineage.ChangesFormat}
	for position, from := range h.sources {
		traced, earlier, wasComplete := lineage.Trace(h.Layout, from.Layout), lineage.ReadChanges(from.Version), from.HasMarker(layout.CompletedMarkerName)
		if position == 0 {
			changes.Files, changes.Correction = traced.ListChanges()
			changes.WithdrawnPaths = traced.ListWithdrawnPaths()
		}
		delivered := from.findDeliveredFiles(h.occupants)
		for index, oldIndex := range traced.Predecessors {
			if delivered.Has(oldIndex) && traced.IsUnchanged(index) {
				changes.Delivered = append(changes.Delivered, index)
			}
			if (wasComplete || earlier.WasCompleted(oldIndex)) && traced.IsUnchanged(index) {
				changes.Completed = append(changes.Completed, index)
			}
		}
	}
	changes.Completed, changes.Delivered = sorted.Unique(changes.Completed), sorted.Unique(changes.Delivered)
	data, err := json.Marshal(changes)
	if err != nil {
		return err
	}
	return disk.ReplaceFile(h, h.GetStatePath(lineage.ChangesFileName), data, 0o600)
}

func (s *source) findDeliveredFiles(occupants ownership.OccupantList) *bitmap.Bitmap {
	delivered := lineage.FindReturningFiles(s.Layout)
	for index, stamp := range edits.ReadStamps(s.Version) {
		first, end := s.Header.PieceRange(s.Table.Files[index])
		isStored := s.states[index] == filestate.Retained || occupants.IsLocked(s.Table.Files[index].Path)
		isKeptWhole := isStored && stamp.WasFinished() && s.record.Held.CountRange(first, end) >= end-first-layout.EdgePieceCount
		if s.states[index].IsFinalized() || isKeptWhole {
			delivered.Set(index)
		}
	}
	return delivered
}

// isWhole reports whether a file of the new version is handed over with all of its pieces.
func (h *handover) isWhole(fileIndex int) bool {
	first, end := h.Header.PieceRange(h.Table.Files[fileIndex])
	return h.sourceVersions[fileIndex] != nil && h.record.Held.CountRange(first, end) == end-first
}

// maxReplacedCount limits them to the largest files of a correction, since each leaves its path with several syncs.
const maxReplacedCount = 256

// keepReplacedFiles makes occupants of the files whose successors have their paths and lack pieces.
func (h *handover) keepReplacedFiles() error {
	type candidate struct {
		layout.TableFile
		from *source
	}
	var candidates []candidate
	for _, from := range h.sources {
		for oldIndex, file := range from.Table.Files {
			index, exists := h.FindFile(file.Path)
			hasKnownContents := file.Digest != 0 && file.Size > 0
			if exists && !h.isWhole(index) && hasKnownContents && from.states[oldIndex].IsFinalized() {
				candidates = append(candidates, candidate{from.GetFile(oldIndex), from})
			}
		}
	}
	if len(candidates) == 0 {
		return nil
	}
	if err := h.CheckFreeSpace(h.GetSpaceReserve()); errors.Is(err, space.ErrNoSpace) {
		return nil
	} else if err != nil {
		return err
	}
	slices.SortStableFunc(candidates, func(left, right candidate) int { return cmp.Compare(right.Size, left.Size) })
	replaced, err := ownership.ReadReplacedFiles(h.Location, h.occupants)
	if err != nil {
		return err
	}
	for _, file := range candidates[:min(len(candidates), max(maxReplacedCount-len(replaced), 0))] {
		replaced[file.Path] = ownership.ReplacedFile{Version: file.Layout.Header.Version, Digest: file.Digest, PublicDigest: file.PublicDigest()}
		h.occupants[file.Path] = disk.Info{}
		file.from.applyEvent(file.Index, filestate.EventKeptAsEdit)
	}
	return ownership.WriteReplacedFiles(h.Location, replaced)
}
