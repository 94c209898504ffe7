package picker

import "slices"

// HasOutlastingPartner reports whether IsOutlastedBy is true for any partner.
func (p *Picker) HasOutlastingPartner() bool { return slices.ContainsFunc(p.partners, p.IsOutlastedBy) }

// IsOptional reports whether a member that is about to complete may ignore the order: it has not put
// the ordered files first, as one does that may miss the deadline.
func (o *FileOrder) IsOptional() bool { return o == nil || !o.hasOrderedFilesFirst }

// PickRarest is Pick without the order of files, unless the member has moved some to the front or the order is not optional.
func (p *Picker) PickRarest(partner *Holdings) (piece int, ok bool) {
	if first, end := p.FindPreferredRange(); first != end || !p.order.IsOptional() || partner.pickableCount == 0 {
		return p.Pick(partner)
	}
	p.sampleTable(partner)
	if p.sampleLeavingPieces(partner, false); p.sample.CandidateCount() == 0 {
		p.samplePack(partner, p.excludedOrDeferred)
	}
	p.fillEmptySample(partner, p.excluded)
	return p.reserveRarest(p.holders)
}
