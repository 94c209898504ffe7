package uneven

import (
	"math"
	"slices"
	"time"

	"pollen/internal/protocol/manifest"
	"pollen/internal/protocol/presence"
	"pollen/internal/protocol/wire"
)

const (
	// MaxHourlyCount is the most uneven swaps that a member attempts in an hour. Each costs a router
	// entry, and the rest of the member's limit on those is left for its partners.
	MaxHourlyCount = 5400
	// maxExtrapolation is how many times longer than its measurement a swap rate is assumed to last.
	maxExtrapolation = 512
	minMeasuredCount = 8
	// A member is at risk if it misses the deadline in more than maxRisk of its futures. A donor also leaves
	// donorMargin of its online time, for crashes, a falling rate and the last pieces.
	maxRisk, donorMargin = 0.1, 0.1
	// donorMarginRounds are left too, because an offer stays in force for a round and its swaps take another.
	donorMarginRounds = 2
	// usableUploadShare is the part of a recipient's upload that uneven swaps can take. Some introductions fail,
	// which leaves it the partners from which it gets pieces to give.
	usableUploadShare = 0.9
	// minGain is the least chance of completion for each pack of extra pieces that is worth a request.
	minGain = 0.1
	// shortfallError, as a share of the pack, keeps a tiny shortfall from having an unbounded gain.
	shortfallError = 0.01
	// priorityScale converts a gain to wire.UnevenTerms.Priority.
	priorityScale = 1000
	// recipientPieceTime is about the longest that a recipient with many open swaps takes for one piece.
	// In a short release it is 1/recipientPieceDivisor of that.
	recipientPieceTime, recipientPieceDivisor = 30 * time.Second, 40
	// Terms are sent again once a number has changed by updateFactor.
	updateFactor = 1.125
)

// Member is what a member's terms depend on. Sizes are in pieces.
type Member struct {
	MissingCount int
	// SwapRate is the gain per second online without extra pieces, as measured over MeasuredTime.
	SwapRate     float64
	MeasuredTime time.Duration
	Hours        presence.Model
	// DonationRoom is what the operator's cap still lets the member give. It is zero if the member declines.
	DonationRoom int
	// LaterPacks are those that the member fetches next, in order. A donation delays them too.
	LaterPacks []manifest.Header
}

// ComputeTerms returns the terms without their Content. The member is a donor as far as it finishes in all
// but maxRisk of its futures. Otherwise it requests the extra pieces that most raise its chance.
func (m *Member) ComputeTerms(now time.Time, header *manifest.Header) wire.UnevenTerms {
	if !m.isMeasured(now, header) {
		return wire.UnevenTerms{}
	}
	outlook := m.Hours.Predict(now, header.Deadline)
	if m.isAtRisk(&outlook) {
		return m.buildRequest(&outlook, header)
	}
	spareCount, laterCount := m.computeSpareCount(&outlook, header, 0), 0.0
	for _, later := range m.LaterPacks {
		outlook, laterCount = m.Hours.Predict(now, later.Deadline), laterCount+float64(later.TotalSize)/float64(header.PieceSize)
		spareCount = min(spareCount, m.computeSpareCount(&outlook, header, laterCount))
	}
	// The donation is spread over the rest of the download, since a complete member gives nothing. It ends
	// before the last pieces, or the donor would wait for them in its recipients' slow uplinks.
	missing := float64(m.MissingCount) - m.SwapRate*min(recipientPieceTime, header.Deadline.Sub(header.Published)/recipientPieceDivisor).Seconds()
	donation := min(float64(m.DonationRoom), spareCount, ExtraPieceCount*missing)
	if donation < ExtraPieceCount {
		return wire.UnevenTerms{}
	}
	return wire.UnevenTerms{HourlyCount: limitHourlyCount(m.SwapRate * donation / (missing + donation) / ExtraPieceCount)}
}

// LimitRequest lowers a recipient's terms to those of m, which is a coordinator's evidence about it. Stated hours
// cannot be checked in advance. So they count only for a member that is at risk without them, and only as
// far as its worst future without them.
func (m *Member) LimitRequest(now time.Time, header *manifest.Header, terms wire.UnevenTerms) wire.UnevenTerms {
	var supported wire.UnevenTerms
	observed := m.Hours
	observed.StatedTrust = 0
	if outlook := observed.Predict(now, header.Deadline); m.isMeasured(now, header) && m.isAtRisk(&outlook) {
		if shortest := outlook[0]; m.Hours.StatedTrust > 0 {
			for index, onlineTime := range m.Hours.Predict(now, header.Deadline) {
				outlook[index] = max(onlineTime, shortest)
			}
		}
		supported = m.buildRequest(&outlook, header)
	}
	terms.Shortfall, terms.HourlyCount = min(terms.Shortfall, supported.Shortfall), min(terms.HourlyCount, supported.HourlyCount)
	terms.Priority = min(terms.Priority, supported.Priority)
	return terms
}

func (m *Member) isMeasured(now time.Time, header *manifest.Header) bool {
	timeLeft := header.Deadline.Sub(now)
	return m.MissingCount > 0 && timeLeft > 0 && m.MeasuredTime > timeLeft/maxExtrapolation && m.SwapRate*m.MeasuredTime.Seconds() >= minMeasuredCount
}

func (m *Member) isAtRisk(outlook *presence.Outlook) bool {
	return m.SwapRate*outlook.FindQuantile(maxRisk).Seconds() < float64(m.MissingCount)
}

// computeSpareCount returns how many pieces the member can give and still get laterCount more in time.
func (m *Member) computeSpareCount(outlook *presence.Outlook, header *manifest.Header, laterCount float64) float64 {
	safeTime := outlook.FindQuantile(maxRisk) - donorMarginRounds*ComputeInterval(header)
	return (1-donorMargin)*m.SwapRate*safeTime.Seconds() - float64(m.MissingCount) - laterCount
}

// buildRequest considers the shortfall of each future that uneven swaps can still cover. Its gain is the chance that
// covering it adds, for each pack of extra pieces. The priority is the largest gain, discounted if the delivery can
// wait: the member may then turn out not to need it.
func (m *Member) buildRequest(outlook *presence.Outlook, header *manifest.Header) (terms wire.UnevenTerms) {
	extraRate, addedChance := ExtraPieceCount*usableUploadShare*m.SwapRate, 0.0
	for _, onlineTime := range slices.Backward(outlook[:]) {
		shortfall, deliverable := float64(m.MissingCount)-m.SwapRate*onlineTime.Seconds(), extraRate*onlineTime.Seconds()
		if shortfall > deliverable {
			break
		}
		if shortfall <= 0 {
			continue
		}
		addedChance += 1.0 / presence.SampleCount
		if gain := addedChance / (shortfall/float64(header.PieceCount()) + shortfallError); gain > minGain {
			priority := uint32(math.Ceil(priorityScale * gain * math.Sqrt(shortfall/deliverable)))
			terms = wire.UnevenTerms{Shortfall: uint32(math.Ceil(shortfall)), HourlyCount: limitHourlyCount(m.SwapRate), Priority: max(terms.Priority, priority)}
		}
	}
	return terms
}

func limitHourlyCount(countPerSecond float64) uint32 {
	return uint32(min(math.Ceil(countPerSecond*time.Hour.Seconds()), MaxHourlyCount))
}

// IsUpdateDue reports whether the numbers of current differ enough from those sent to be worth a message.
func IsUpdateDue(sent, current wire.UnevenTerms) bool {
	differs := func(a, b uint32) bool { return float64(max(a, b)) > updateFactor*float64(min(a, b)) }
	return differs(sent.Shortfall, current.Shortfall) || differs(sent.HourlyCount, current.HourlyCount) || differs(sent.Priority, current.Priority)
}
