package picker

import "pollen/internal/protocol/bitmap"

// Pieces returns what the partner holds. The caller must not modify the result.
func (h *Holdings) Pieces() *bitmap.Bitmap { return h.pieces }

// FindPickable returns the first piece that partner could supply and isEligible accepts, without reserving it.
func (p *Picker) FindPickable(partner *Holdings, isEligible func(piece int) bool) (piece int, ok bool) {
	for piece := range partner.pieces.All() {
		if !p.excluded.Has(piece) && isEligible(piece) {
			return piece, true
		}
	}
	return 0, false
}
