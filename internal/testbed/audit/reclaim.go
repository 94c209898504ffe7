package audit

import (
	"slices"
	"time"
)

// GroupAbsence is a period in which a member is outside the group of Pack. End is zero unless it has rejoined.
type GroupAbsence struct {
	Pack  string    `json:"pack"`
	Start time.Time `json:"start"`
	End   time.Time `json:"end,omitzero"`
}

// PartialFile is a file of Content that was not in the output directory at Time, when the disk became full.
type PartialFile struct {
	Time       time.Time `json:"time"`
	Content    uint64    `json:"content"`
	FirstPiece uint64    `json:"first_piece"`
	LastPiece  uint64    `json:"last_piece"`
}

// wasInactiveDuring reports whether period ends after the member left the group of content's pack
// and last used the pack. A use after GroupAbsence.End ends that absence for the member.
func (h *history) wasInactiveDuring(period Period, content uint64) bool {
	lastActive := h.getPackState(content).lastActive
	return period.End.After(lastActive) && slices.ContainsFunc(h.member.GroupAbsences, func(absence GroupAbsence) bool {
		isCurrent := absence.Start.Before(h.now) && (absence.End.IsZero() || lastActive.Before(absence.End))
		return isCurrent && absence.Pack == h.run.findPack(content).Name && period.End.After(absence.Start)
	})
}

// mayHaveReclaimedPiece reports whether key was in a partial file of an inactive pack on a full disk.
func (h *history) mayHaveReclaimedPiece(key pieceKey) bool {
	return slices.ContainsFunc(h.member.FullDiskPeriods, func(full Period) bool {
		return full.Start.Before(h.now) && h.wasInactiveDuring(full, key.content) && slices.ContainsFunc(h.member.PartialFiles, func(file PartialFile) bool {
			return file.Time.Equal(full.Start) && file.Content == key.content && file.FirstPiece <= key.piece && key.piece <= file.LastPiece
		})
	})
}
