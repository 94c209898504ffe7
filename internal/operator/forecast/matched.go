package forecast

import (
	"pollen/internal/origin/superseed"
	"pollen/internal/protocol/manifest"
)

// computeMatchedLimit returns the most egress that matched rescue can take, in bytes on the wire.
func (m *model) computeMatchedLimit() float64 {
	share := float64(m.MatchedRescuePercent) / 100
	limit := min(share*m.BudgetRate*m.Deadline.Seconds(), float64(m.MemberCount-1)*m.computeMatchedCopyBytes())
	if m.EgressLimit > 0 {
		limit = min(limit, share*float64(m.computeSpareTotal()))
	}
	return limit
}

// computeSpareTotal returns what the total leaves after the first copy and the origin's reserve.
func (m *model) computeSpareTotal() int64 {
	pieceCount := manifest.Header{TotalSize: m.PackSize, PieceSize: m.PieceSize}.PieceCount()
	origin := superseed.Config{PieceCount: pieceCount, PieceSize: m.PieceSize, MemberCount: m.MemberCount}
	return origin.ComputeSpareEgress(m.EgressLimit-m.SpentEgress-m.PackSize, m.MemberCount, m.Deadline)
}

func (m *model) computeMatchedCopyBytes() float64 {
	return float64(m.PackSize) * superseed.ComputeMatchedEgress(m.PieceSize) / float64(m.PieceSize)
}

// rescueUnpartnered completes the members without partners whose own links suffice, as far as the limit
// and spareEgress cover a whole pack for each. It returns the bytes on the wire.
func (m *model) rescueUnpartnered(spareEgress float64) (egressBytes float64) {
	limit := max(min(m.computeMatchedLimit()-float64(m.spentMatched), spareEgress), 0)
	for index := range m.estimates {
		e := &m.estimates[index]
		seconds := (e.OnlineTime(m.Deadline) - e.OnlineTime(max(e.firstPiece, m.firstCopyEnd))).Seconds()
		if e.swapRate > 0 || min(e.Upload, e.Download)*swapEfficiency*seconds < float64(m.PackSize) {
			continue
		}
		if egressBytes += m.weight * m.computeMatchedCopyBytes(); egressBytes > limit {
			return limit
		}
		e.completion, e.shortfall = m.Deadline, 0
	}
	return egressBytes
}
