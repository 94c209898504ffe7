package store

import (
	"maps"
	"slices"

	"pollen/internal/protocol/trace"
)

// removalTracer records the loss of a piece whose file is deleted outside withdrawPieces.
type removalTracer func(v *version, piece int)

func newRemovalTracer(recorder *trace.Recorder) removalTracer {
	return func(v *version, piece int) {
		recorder.Record(trace.Event{Kind: trace.PieceRemoved, Content: v.header.ContentID(), Piece: uint64(piece), Length: 1})
	}
}

// traceRemoval is the removalTracer of a Store, which must then reload its storage.
func (s *Store) traceRemoval(v *version, piece int) {
	newRemovalTracer(s.config.Trace)(v, piece)
	if v.header.ContentID() == s.config.Header.ContentID() {
		s.tracedRemovals[piece] = true
	}
}

// traceRemainingPieces records those of tracedRemovals that a reload has left held, because they are
// in the spool or their deletion has failed.
func (s *Store) traceRemainingPieces() {
	s.recordPieces(trace.PieceRestored, slices.DeleteFunc(slices.Sorted(maps.Keys(s.tracedRemovals)), func(piece int) bool { return !s.held.Has(piece) }))
	clear(s.tracedRemovals)
}
