// Package forecast estimates, before a release, who can finish the pack, when, and at what cost.
//
// Under the trade rule a member downloads as fast as it uploads, almost independently of the other
// members. The forecast therefore evaluates a seeded sample of members one by one, instead of
// simulating swaps. Its functions are pure and take at most a few seconds at any member count.
package forecast

import (
	"cmp"
	"math"
	"slices"
	"sort"
	"time"

	"pollen/internal/origin/superseed"
	"pollen/internal/platform/statistics"
	"pollen/internal/platform/units"
	"pollen/internal/protocol/grants"
	"pollen/internal/protocol/manifest"
	"pollen/internal/scenario"
)

// TargetShare is the share of the members that a release is to complete.
const TargetShare = 0.9

const (
	sampleSize = 5000
	// firstCopyResolution bounds the iterations of findFirstCopyEnd.
	firstCopyResolution = 1000
	// swapEfficiency is the median share of a nominal uplink that becomes received payload, and
	// originEfficiency the payload share of the origin's egress. See docs/design/forecast.md.
	swapEfficiency   = 0.92
	originEfficiency = 0.95
	// assistEfficiency is the share of assist that a member turns out to need and to finish with.
	assistEfficiency = 0.5
	// omittedPaddingShare is the measured share of a pack's padding that nobody sends. See journal/omitted-padding.md.
	omittedPaddingShare = 0.73
)

// Release holds the operator's choices. Sizes are in bytes and rates in bytes per second.
type Release struct {
	PackSize int64
	// PaddingShare is the share of PackSize that is zeros between files. It is zero for a pack that is not published.
	PaddingShare float64
	// EditionSize is zero without a smaller edition.
	EditionSize int64
	// PieceSize is zero for the size that publishing would choose.
	PieceSize   int
	MemberCount int
	Deadline    time.Duration
	BudgetRate  float64
	AssistLimit int64
	// BudgetPerPackByte and AssistPerPackByte are zero unless those limits are stated in copies.
	BudgetPerPackByte, AssistPerPackByte float64
	MatchedRescuePercent                 int
	// UnevenSwapsPercent is zero without uneven swaps.
	UnevenSwapsPercent int
	// EgressLimit is zero for no limit.
	EgressLimit int64
	// SpentEgress and SpentAssist are what the servers have sent of EgressLimit and AssistLimit, or will for earlier packs.
	SpentEgress, SpentAssist int64
	CostPerGB                float64

	earlierPacks []EarlierPack
	spentMatched int64
	// earlierEgress is what earlierPacks use of the budget.
	earlierEgress int64
}

// Forecast is the expected outcome of a Release.
type Forecast struct {
	// Pack is the name, which is empty for the default pack. The caller sets it.
	Pack string `json:"pack,omitempty"`
	Group
	// Assumptions describes what the operator has not stated about the audience. The caller sets it.
	Assumptions []string `json:"assumptions,omitempty"`
	// RequiredUpload is the least nominal upload rate, in bytes per second, that meets the deadline.
	RequiredUpload units.Rate `json:"required_upload"`
	// OriginCopies includes AssistCopies and MatchedCopies. Cost covers the egress of origins and coordinators.
	OriginCopies statistics.Figure `json:"origin_copies"`
	AssistCopies statistics.Figure `json:"assist_copies"`
	EgressBytes  units.Size        `json:"egress_bytes"`
	Cost         statistics.Figure `json:"cost"`
	// MatchedCopies is matched rescue for members without any partner. MatchedLimitBytes is the most that it can take in all.
	MatchedCopies     statistics.Figure `json:"matched_rescue_copies"`
	MatchedLimitBytes units.Size        `json:"matched_rescue_limit_bytes"`
	MatchedLimitCost  statistics.Figure `json:"matched_rescue_limit_cost"`
	// ExceedsTotal reports that the origins would stop before they have sent EgressBytes.
	ExceedsTotal bool     `json:"exceeds_total"`
	Classes      []Group  `json:"classes"`
	Remedies     []Remedy `json:"remedies"`
	// Edition is nil if the Release has none, and none is suggested.
	Edition *Edition `json:"edition,omitempty"`

	model        *model
	firstCopyEnd time.Duration
	paddingShare float64
}

// Group is the outcome for a set of members. A time is infinite if it is after the deadline.
type Group struct {
	Name                 string            `json:"name,omitempty"`
	MemberShare          statistics.Figure `json:"member_share"`
	CompleteShare        statistics.Figure `json:"complete_share"`
	CompletionSecondsP50 statistics.Figure `json:"completion_seconds_p50"`
	CompletionSecondsP90 statistics.Figure `json:"completion_seconds_p90"`
}

// Compute returns the forecast of release for an audience from ParseAudience. The pack size, member
// count, deadline and budget must be positive.
func Compute(release Release, audience *scenario.Scenario) Forecast {
	return ComputeForTarget(release, audience, 1)
}

// ComputeForTarget is Compute, but looks for remedies only if under targetShare of the members finish.
func ComputeForTarget(release Release, audience *scenario.Scenario, targetShare statistics.Figure) Forecast {
	result := evaluateRelease(release, *audience)
	if result.Remedies = []Remedy{}; result.CompleteShare < targetShare {
		result.Remedies = findRemedies(release, audience, &result)
	}
	if release.EditionSize > 0 || result.CompleteShare < targetShare {
		result.Edition = result.model.evaluateEdition(result.CompleteShare)
	}
	return result
}

// model evaluates one release on one sample of members.
type model struct {
	Release
	plan *scenario.Plan
	// weight is the number of real members that one sampled member stands for.
	weight float64
	// firstCopyEnd is when the origin has sent every piece once.
	firstCopyEnd time.Duration
	estimates    []estimate
}

// estimate is the outcome for one sampled member.
type estimate struct {
	trader
	// start is when the member has arrived and finished its earlier packs.
	start time.Duration
	// completion is scenario.Never for a member that lacks shortfall bytes at the deadline.
	completion time.Duration
	shortfall  float64
}

func evaluateRelease(release Release, audience scenario.Scenario) Forecast {
	// The crash rate per hour is a property of the audience, not of the deadline.
	audience.Crashes.PerMember *= float64(release.Deadline) / float64(audience.Deadline)
	audience.Deadline = units.Duration(release.Deadline)
	release.PieceSize = cmp.Or(release.PieceSize, manifest.ChooseDefaultPieceSize(release.PackSize, release.MemberCount, release.BudgetRate, release.UnevenSwapsPercent > 0))
	m := model{Release: release, plan: audience.Expand(), weight: float64(release.MemberCount) / sampleSize}
	packSize := float64(release.PackSize)
	m.PackSize -= computeOmittedSize(release.PackSize, release.PaddingShare)
	m.sortByStart()
	m.firstCopyEnd = m.findFirstCopyEnd()
	seededBytes := m.assignFirstPieces()
	m.assignSwapRates()
	var introductionBytes float64
	if release.UnevenSwapsPercent > 0 && m.firstCopyEnd <= m.Deadline {
		introductionBytes = m.runUnevenSwaps()
	}
	m.estimateCompletions()
	spareEgress := release.BudgetRate*release.Deadline.Seconds() - float64(release.earlierEgress) - m.computeControlBytes(release.Deadline) - introductionBytes
	assistBytes := m.assistNarrowMisses(spareEgress*originEfficiency - seededBytes)

	originBytes := (seededBytes + assistBytes) / originEfficiency
	matchedBytes, matchedLimit := m.rescueUnpartnered(spareEgress-originBytes), m.computeMatchedLimit()
	originBytes += matchedBytes
	egressBytes := originBytes + m.computeControlBytes(release.Deadline) + introductionBytes
	result := Forecast{
		Group:          m.summarizeGroup("", func(*scenario.Member) bool { return true }),
		RequiredUpload: units.Rate((m.computeSwappedBytes() + m.sumAllEarlierBytes()) / release.Deadline.Seconds() / swapEfficiency),
		OriginCopies:   statistics.Figure(originBytes / packSize), AssistCopies: statistics.Figure(assistBytes / originEfficiency / packSize),
		EgressBytes: units.Size(egressBytes), Cost: statistics.Figure(egressBytes / 1e9 * release.CostPerGB),
		ExceedsTotal:  release.EgressLimit > 0 && egressBytes > float64(release.EgressLimit-release.SpentEgress),
		MatchedCopies: statistics.Figure(matchedBytes / packSize), MatchedLimitBytes: units.Size(matchedLimit), MatchedLimitCost: statistics.Figure(matchedLimit / 1e9 * release.CostPerGB),
		firstCopyEnd: m.firstCopyEnd, paddingShare: release.PaddingShare, model: &m,
	}
	for class, link := range audience.Links {
		result.Classes = append(result.Classes, m.summarizeGroup(link.Name, func(member *scenario.Member) bool { return member.Class == class }))
	}
	return result
}

// computeOmittedSize returns how many of a pack's size bytes are padding that is not sent.
func computeOmittedSize(size int64, paddingShare float64) int64 {
	return int64(float64(size) * paddingShare * omittedPaddingShare)
}

// computeEmissionTime returns how long the origin takes to send byteCount bytes of payload. It
// saturates after the deadline, so that no budget can overflow a Duration.
func (m *model) computeEmissionTime(byteCount float64) time.Duration {
	return time.Duration(min(byteCount/originEfficiency/m.BudgetRate*float64(time.Second), 2*float64(m.Deadline)))
}

// findFirstCopyEnd gives the first copy what the earlier packs and the control traffic leave of the budget.
func (m *model) findFirstCopyEnd() time.Duration {
	start := m.estimates[0].start
	for _, earlier := range m.earlierPacks {
		start = max(start, earlier.firstCopyEnd)
	}
	for end := start; ; {
		controlBytes := m.computeControlBytes(end)
		if len(m.earlierPacks) > 0 {
			controlBytes -= m.computeControlBytes(start)
		}
		next := start + m.computeEmissionTime(float64(m.PackSize)+controlBytes*originEfficiency)
		if next > m.Deadline || next-end <= m.Deadline/firstCopyResolution {
			return next
		}
		end = next
	}
}

// computeSwappedBytes returns the pack less one member's part of the first copy.
func (m *model) computeSwappedBytes() float64 {
	return float64(m.PackSize) * (1 - 1/float64(m.MemberCount))
}

// sortByStart fills estimates with the sampled members, earliest first.
func (m *model) sortByStart() {
	for index := range m.plan.Members {
		member := &m.plan.Members[index]
		m.estimates = append(m.estimates, estimate{trader: trader{Member: member}, start: m.findStart(member), completion: scenario.Never})
	}
	slices.SortStableFunc(m.estimates, func(a, b estimate) int { return cmp.Compare(a.start, b.start) })
}

func (m *model) findStart(member *scenario.Member) time.Duration {
	earlierBytes, earlierCopyEnd := m.sumEarlierBytes(member)
	earlierSeconds := earlierBytes / (min(member.Upload, member.Download) * swapEfficiency)
	return max(member.Arrival, min(earlierCopyEnd, m.Deadline), m.findFirstTime(func(end time.Duration) bool { return member.OnlineTime(end).Seconds() >= earlierSeconds }))
}

// findFirstTime returns the first whole second from which condition holds, or the deadline.
func (m *model) findFirstTime(condition func(time.Duration) bool) time.Duration {
	return time.Duration(sort.Search(int(m.Deadline.Seconds()), func(seconds int) bool { return condition(time.Duration(seconds) * time.Second) })) * time.Second
}

// assignFirstPieces queues the members for their first piece. It returns the payload of the first copy
// plus that of the first pieces assigned after it.
func (m *model) assignFirstPieces() (byteCount float64) {
	if (manifest.Header{TotalSize: m.PackSize, PieceSize: m.PieceSize}).UsesEntrySwaps(m.MemberCount, m.BudgetRate) {
		return m.assignSeeds()
	}
	pieceBytes := m.weight * float64(min(int64(m.PieceSize), m.PackSize))
	var queueEnd time.Duration
	for index := range m.estimates {
		e := &m.estimates[index]
		queueEnd = min(max(queueEnd, e.start)+m.computeEmissionTime(pieceBytes), m.Deadline)
		e.firstPiece = queueEnd
		if queueEnd > m.firstCopyEnd && queueEnd < m.Deadline {
			byteCount += pieceBytes
		}
	}
	return min(byteCount+float64(m.PackSize), m.BudgetRate*originEfficiency*m.Deadline.Seconds())
}

func (m *model) assignSwapRates() {
	supply := newPartnerSupply(m.plan.Scenario.NAT)
	for index := range m.estimates {
		if e := &m.estimates[index]; supply.reservePartner(e.NAT) {
			e.swapRate = min(e.Upload, e.Download) * swapEfficiency
		}
	}
}

func (m *model) estimateCompletions() {
	for index := range m.estimates {
		e := &m.estimates[index]
		downloadRate := min(e.Download, e.Upload+m.BudgetRate) * originEfficiency
		computeShortfall := func(end time.Duration) float64 {
			seconds := (e.OnlineTime(end) - e.OnlineTime(e.firstPiece)).Seconds()
			return max(m.computeSwappedBytes()+e.donatedBytes-e.extraBytes-e.swapRate*seconds, float64(m.PackSize)-downloadRate*seconds)
		}
		e.shortfall = computeShortfall(m.Deadline)
		if e.shortfall <= 0 && m.firstCopyEnd <= m.Deadline {
			e.completion = max(m.findFirstTime(func(end time.Duration) bool { return computeShortfall(end) <= 0 }), m.firstCopyEnd)
		}
	}
}

// assistNarrowMisses completes the cheapest members that the operator's limits and the budget
// after the first copy cover. spareBytes is the payload that all other traffic leaves of the budget. It returns the payload spent.
func (m *model) assistNarrowMisses(spareBytes float64) (byteCount float64) {
	pieceCount := manifest.Header{TotalSize: m.PackSize, PieceSize: m.PieceSize}.PieceCount()
	maxShortfall := float64(grants.ComputeMaxAssist(pieceCount, false)) * float64(m.PieceSize)
	limit := min(float64(m.AssistLimit-m.SpentAssist), spareBytes, m.BudgetRate*originEfficiency*(m.Deadline-m.firstCopyEnd).Seconds())
	if m.EgressLimit > 0 {
		limit = min(limit, float64(m.computeSpareTotal()))
	}
	slices.SortStableFunc(m.estimates, func(a, b estimate) int { return cmp.Compare(a.shortfall, b.shortfall) })
	for index := range m.estimates {
		e := &m.estimates[index]
		if e.shortfall <= 0 || e.shortfall > maxShortfall || e.isOffline(m.Deadline) {
			continue
		}
		byteCount += min(e.shortfall/assistEfficiency, maxShortfall) * m.weight
		if byteCount > limit {
			return max(limit, 0) // Some of the members that e stands for use the remainder.
		}
		e.completion = m.Deadline
	}
	return byteCount
}

// computeControlBytes returns the control traffic up to end.
func (m *model) computeControlBytes(end time.Duration) (byteCount float64) {
	for _, e := range m.estimates {
		if e.Arrival <= end {
			byteCount += m.weight * (superseed.JoinBytes + superseed.ControlRate*e.OnlineTime(min(e.completion, end)).Seconds())
		}
	}
	return byteCount
}

func (m *model) summarizeGroup(name string, include func(*scenario.Member) bool) Group {
	var completions []float64
	completeCount := 0
	for _, e := range m.estimates {
		if !include(e.Member) {
			continue
		}
		seconds := math.Inf(1)
		if e.completion != scenario.Never {
			seconds = e.completion.Seconds()
			completeCount++
		}
		completions = append(completions, seconds)
	}
	return Group{
		Name: name, MemberShare: statistics.Figure(len(completions)) / sampleSize,
		CompleteShare:        statistics.Figure(float64(completeCount) / float64(max(len(completions), 1))),
		CompletionSecondsP50: statistics.Percentile(completions, 50), CompletionSecondsP90: statistics.Percentile(completions, 90),
	}
}
