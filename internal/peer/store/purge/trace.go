package purge

import (
	"pollen/internal/peer/store/layout"
	"pollen/internal/protocol/bitmap"
	"pollen/internal/protocol/trace"
)

// Tracer records the loss of a piece whose file is deleted outside withdrawPieces.
type Tracer func(v *layout.Version, piece int)

// NewTracer returns a Tracer that writes to recorder, which may be nil.
func NewTracer(recorder *trace.Recorder) Tracer {
	return func(v *layout.Version, piece int) {
		recorder.Record(trace.Event{Kind: trace.PieceRemoved, Content: v.Header.ContentID(), Piece: uint64(piece), Length: 1})
	}
}

// TraceDeletion records the loss of all of a file's pieces in held.
func TraceDeletion(l *layout.Layout, traceRemoval Tracer, fileIndex int, held *bitmap.Bitmap) {
	for _, piece := range l.AppendPieces(nil, fileIndex) {
		if held.Has(piece) {
			traceRemoval(l.Version, piece)
		}
	}
}
