package live

import (
	"fmt"
	"slices"
)

// MaxRenditionCount limits the renditions of a stream. They are numbered by ascending rate.
// Every viewer trades rendition 0, the base, and at most one other. The feed publishes one
// chunk of each at a time, with consecutive sequence numbers.
const MaxRenditionCount = 4

// SetRates sets the nominal rates of the renditions, which may have any order.
func (s *Stream) SetRates(rates []int64) error {
	sorted := slices.Compact(slices.Sorted(slices.Values(rates)))
	if len(rates) == 0 || len(rates) > MaxRenditionCount || len(sorted) < len(rates) || sorted[0] <= 0 {
		return fmt.Errorf("the bitrates are %v bytes/s, expected 1 to %d different positive ones", rates, MaxRenditionCount)
	}
	s.Rate = sorted[0]
	clear(s.HigherRates[copy(s.HigherRates[:], sorted[1:]):])
	return nil
}

// RenditionCount returns the number of chunks in each publication.
func (s Stream) RenditionCount() int {
	if index := slices.Index(s.HigherRates[:], 0); index >= 0 {
		return 1 + index
	}
	return MaxRenditionCount
}

// ListRates returns the nominal rate of each rendition.
func (s Stream) ListRates() []int64 {
	return append([]int64{s.Rate}, s.HigherRates[:s.RenditionCount()-1]...)
}

// SelectRendition returns the stream that has only the given rendition.
func (s Stream) SelectRendition(rendition int) Stream {
	if rendition > 0 {
		s.Rate = s.HigherRates[rendition-1]
	}
	clear(s.HigherRates[:])
	return s
}

// ComputeSeedingRate returns the egress with which an origin sends every data and parity
// piece of renditions with mediaRates once. All rates are in bytes per second.
func (s Stream) ComputeSeedingRate(mediaRates []int64) (seedingRate float64) {
	for rendition, rate := range mediaRates {
		selected := s.SelectRendition(rendition)
		seedingRate += 2 * float64(rate) * selected.PieceCost() / float64(selected.PieceSize())
	}
	return seedingRate
}

// Rendition returns the rendition to which the chunk belongs.
func (h *Header) Rendition() int {
	return int((h.Sequence - h.Epoch) % uint64(max(1, h.RenditionCount)))
}
