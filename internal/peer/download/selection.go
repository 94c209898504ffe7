package download

import (
	"errors"
	"fmt"
	"slices"

	"pollen/internal/peer/picker"
	"pollen/internal/peer/store"
	"pollen/internal/peer/store/selection"
	"pollen/internal/peer/trade"
)

// applySelection orders the picks, and stops or resumes offering the pieces of removed and
// unreadable files. The store keeps the former readable until no open swap needs them.
func (s *swarm) applySelection(selected *selection.Selection) {
	s.removed = selected.Removed
	offered, skipped := s.store.Held().Difference(s.removed), selected.Skipped
	if s.unreadableBytes = 0; s.storeStatus.UnreadablePieces != nil {
		readable := offered.Difference(s.storeStatus.UnreadablePieces)
		unreadable := offered.Difference(readable)
		offered, skipped, s.unreadableBytes = readable, skipped.Union(unreadable), s.config.Header.SumPieceLengths(unreadable)
	}
	s.picker.ApplyBatch(func() {
		s.picker.SetSkipped(skipped)
		s.offerPieces(slices.Collect(offered.Difference(s.picker.Held()).All()))
		s.withdrawPieces(slices.Collect(s.picker.Held().Difference(offered).All()))
	})
	s.picker.SetOrder(picker.NewFileOrder(s.config.Header, selected.Files, selected.Ranks, offered, s.config.Random))
}

// offerPieces announces held pieces, except those of removed files.
func (s *swarm) offerPieces(pieces []int) {
	offered := make([]int, 0, len(pieces))
	for _, piece := range pieces {
		if s.removed != nil && s.removed.Has(piece) {
			s.picker.Release(piece)
		} else {
			s.picker.MarkHeld(piece)
			offered = append(offered, piece)
		}
	}
	s.announceChanges(offered, changeGained)
}

// markRestored is markHeld for pieces that were found on disk, which count towards no rate.
func (s *swarm) markRestored(pieces []int) {
	s.offerPieces(pieces)
	s.publishProgress()
}

// explainReadError marks a piece as lost if it is neither held nor going to be fetched again,
// so that the pair writes off its swap instead of waiting for it. Any other absent piece is fetched first.
func (s *swarm) explainReadError(piece int, err error) error {
	isAbsent := errors.Is(err, store.ErrNotHeld) && !errors.Is(err, store.ErrUnreadable)
	if selected := s.store.Selection(); isAbsent && selected != nil && selected.Skipped.Has(piece) {
		return fmt.Errorf("%w: %w", trade.ErrPieceLost, err)
	} else if isAbsent {
		s.awaitOwedPieces()
	}
	return err
}
