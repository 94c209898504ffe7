package uneven

import (
	"math"
	"time"

	"pollen/internal/protocol/completion"
	"pollen/internal/protocol/manifest"
	"pollen/internal/protocol/wire"
)

const (
	// MaxHourlyCount is the most uneven swaps that a member attempts in an hour. Each costs a router
	// entry, and the rest of the member's limit on those is left for its partners.
	MaxHourlyCount = 5400
	// maxExtrapolation is how many times longer than its measurement a swap rate is assumed to last.
	maxExtrapolation = 512
	minMeasuredCount = 8
	// maxRecipientUploadShare leaves a recipient the partners from which it gets pieces to give.
	maxRecipientUploadShare = 0.75
	// A recipient leaves this part of the release, and a donor also this part of its online time, for
	// crashes, a falling rate and the last pieces.
	recipientMarginDivisor = 40
	donorMarginDivisor     = 5
	// Without stated hours, a member may be online for only 1/onlineDayDivisor of each day.
	onlineDayDivisor = 3
	maxAssumedShare  = 0.5
	// recipientPieceTime is about the longest that a recipient with many open swaps takes for one piece.
	recipientPieceTime = 30 * time.Second
	// Terms are sent again once a number has changed by updateFactor.
	updateFactor = 1.125
)

// Member is what a member's terms depend on. Sizes are in pieces.
type Member struct {
	MissingCount int
	// SwapRate is the gain per second online without extra pieces, as measured over MeasuredTime.
	SwapRate     float64
	MeasuredTime time.Duration
	// HasStatedHours reports that Schedule, even if empty, is the member's own statement.
	HasStatedHours bool
	Schedule       completion.Schedule
	// DonationRoom is what the operator's cap still lets the member give.
	DonationRoom int
	// LaterPacks are those that the member fetches next, in order. A donation delays them too.
	LaterPacks []manifest.Header
}

// ComputeTerms returns the terms without their Content. The member is a recipient if it would fall
// short in its planned online time, and a donor as far as it would finish in much less.
func (m Member) ComputeTerms(now time.Time, header *manifest.Header) wire.UnevenTerms {
	timeLeft := header.Deadline.Sub(now)
	isMeasured := m.MeasuredTime > timeLeft/maxExtrapolation && m.SwapRate*m.MeasuredTime.Seconds() >= minMeasuredCount
	if m.MissingCount == 0 || timeLeft <= 0 || !isMeasured {
		return wire.UnevenTerms{}
	}
	plannedTime, _ := m.planOnlineTime(now, header)
	missing, hourlyRate := float64(m.MissingCount), m.SwapRate*time.Hour.Seconds()
	if shortfall := missing - hourlyRate*plannedTime.Hours(); shortfall > 0 {
		// An assumed night must not make the claim too large for a ticket.
		certainShortfall := missing - hourlyRate*m.Schedule.ComputeOnlineTime(now, header.Deadline).Hours()
		shortfall = min(shortfall, max(certainShortfall, maxAssumedShare*float64(header.PieceCount())))
		return wire.UnevenTerms{Shortfall: uint32(math.Ceil(shortfall)), HourlyCount: limitHourlyCount(maxRecipientUploadShare * hourlyRate)}
	}
	// The donation is spread over the rest of the download, since a complete member gives nothing. It ends
	// before the last pieces, or the donor would wait for them in its recipients' slow uplinks.
	missing -= m.SwapRate * min(recipientPieceTime, header.Deadline.Sub(header.Published)/recipientMarginDivisor).Seconds()
	donation := min(float64(m.DonationRoom), m.computeSpareCount(now, header), ExtraPieceCount*missing)
	if donation < ExtraPieceCount {
		return wire.UnevenTerms{}
	}
	return wire.UnevenTerms{HourlyCount: limitHourlyCount(hourlyRate * donation / (missing + donation) / ExtraPieceCount)}
}

// computeSpareCount returns how many pieces the member can give and still meet every deadline that is ahead.
func (m Member) computeSpareCount(now time.Time, header *manifest.Header) float64 {
	_, safeTime := m.planOnlineTime(now, header)
	missing := float64(m.MissingCount)
	spareCount := m.SwapRate*safeTime.Seconds() - missing
	for _, later := range m.LaterPacks {
		_, safeTime = m.planOnlineTime(now, &later)
		missing += float64(later.TotalSize) / float64(header.PieceSize)
		spareCount = min(spareCount, m.SwapRate*safeTime.Seconds()-missing)
	}
	return spareCount
}

// planOnlineTime returns the online time until the deadline on which a recipient and a donor rely.
// Most donors have finished by the first morning. So a member that has not stated its hours assumes
// a long absence in each remaining night, and does not wait to see whether one occurs.
func (m Member) planOnlineTime(now time.Time, header *manifest.Header) (plannedTime, safeTime time.Duration) {
	window := header.Deadline.Sub(header.Published)
	onlineTime := m.Schedule.ComputeOnlineTime(now, header.Deadline)
	plannedTime = max(onlineTime-window/recipientMarginDivisor, 0)
	if m.HasStatedHours {
		return plannedTime, plannedTime - plannedTime/donorMarginDivisor
	}
	// A release shorter than a day and a half has proportionally shorter days.
	day := min(completion.Day, max(window/3*2, time.Second))
	daysWithNight := (onlineTime + day/4).Truncate(day)
	plannedTime = min(plannedTime, onlineTime-daysWithNight+daysWithNight/onlineDayDivisor)
	return plannedTime, min(plannedTime, onlineTime/onlineDayDivisor)
}

func limitHourlyCount(count float64) uint32 { return uint32(min(math.Ceil(count), MaxHourlyCount)) }

// IsUpdateDue reports whether the numbers of current differ enough from those sent to be worth a message.
func IsUpdateDue(sent, current wire.UnevenTerms) bool {
	differs := func(a, b uint32) bool { return float64(max(a, b)) > updateFactor*float64(min(a, b)) }
	return differs(sent.Shortfall, current.Shortfall) || differs(sent.HourlyCount, current.HourlyCount)
}
