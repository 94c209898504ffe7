package dashboard

import (
	"math"
	"slices"
	"sort"
	"time"
)

const (
	histogramBinCount = 20
	curvePointCount   = 120
)

// Point is one point of a time series. Time is in Unix seconds.
type Point struct {
	_     struct{} `cbor:",toarray"`
	Time  int64    `json:"time"`
	Value int64    `json:"value"`
}

// LiveSummary adds up the viewers' reports on the newest stream.
type LiveSummary struct {
	ViewerCount      int   `json:"viewer_count"`
	OnTimeChunkCount int64 `json:"on_time_chunk_count"`
	MissedChunkCount int64 `json:"missed_chunk_count"`
	// InterruptedCount viewers have had a gap of unknown length.
	InterruptedCount int `json:"interrupted_count"`
}

// Summary is the state of the whole swarm.
type Summary struct {
	live liveTally

	Job
	Now int64 `json:"now"`
	// Alert is the text of Problem. ServerAlerts describes the faults that leave this server ready.
	Alert        string   `json:"alert"`
	ServerAlerts []string `json:"server_alerts,omitempty"`
	// Alerts has those two of every pack. Only the endpoint sets it.
	Alerts []string `json:"alerts,omitempty"`
	// MemberCount leaves out revoked members. CompletedCount includes those that are preloaded or have removed files since.
	MemberCount    int            `json:"member_count"`
	CompletedCount int            `json:"completed_count"`
	OnlineCount    int            `json:"online_count"`
	StatusCounts   map[Status]int `json:"status_counts"`
	// CauseCounts has every member that may miss the deadline, and ClientCounts every one that has joined.
	CauseCounts  map[string]int `json:"cause_counts"`
	ClientCounts map[string]int `json:"client_counts"`
	Verdict      Verdict        `json:"verdict"`
	// VerdictMemberCount is MemberCount until the deadline, and then keeps its value.
	VerdictMemberCount int `json:"verdict_member_count"`
	// After the deadline, at least OnTimeCount of those had the pack then, and at most UnknownCount more.
	OnTimeCount  int `json:"on_time_count"`
	UnknownCount int `json:"unknown_count"`
	// UnknownCause explains UnknownCount, unless that is 0.
	UnknownCause string `json:"unknown_cause,omitempty"`
	// ForecastCount estimates the completions at the deadline, and is OnTimeCount after it.
	ForecastCount int64 `json:"forecast_count"`
	// UnevenGainCount is how many of those uneven swaps are yet to bring or, while they are off, how many more they would.
	UnevenGainCount int64   `json:"uneven_gain_count"`
	ReportedCurve   []Point `json:"reported_curve"`
	ForecastCurve   []Point `json:"forecast_curve"`
	// Histogram counts the incomplete members that have joined, by progress.
	Histogram [histogramBinCount]int `json:"histogram"`
	// EgressCurve is the cumulative egress of this server.
	EgressCurve []Point           `json:"egress_curve"`
	Live        LiveSummary       `json:"live"`
	Takedowns   []TakedownSummary `json:"takedowns"`
	// ScheduledTakedowns are not due yet, and have no counts.
	ScheduledTakedowns []TakedownSummary `json:"scheduled_takedowns,omitempty"`
	Embargoes          []EmbargoSummary  `json:"embargoes"`
	// Versions starts with that of Rollout, which is nil until the operator publishes a release.
	Versions []VersionSummary `json:"versions"`
	Rollout  *RolloutSummary  `json:"rollout,omitempty"`
	// Edition is nil for a pack without a smaller edition, and OrderedFilesCount for one without an order. That includes CompletedCount.
	Edition           *EditionSummary `json:"edition,omitempty"`
	OrderedFilesCount *int            `json:"ordered_files_count,omitempty"`

	// Unlike OnlineCount, these cover the members outside the pack's audience too.
	sessionCount, restrictedCount int
	// stalledCount leaves out the members that their users have paused.
	stalledCount int
}

// Summarize computes the Summary of the pack that is due next.
func (d *Dashboard) Summarize() *Summary { return d.summarizePack(nil) }

func (d *Dashboard) summarizePack(packName *string) *Summary {
	summary := &Summary{Job: d.getJob(packName), Now: d.config.Host.WallTime().Unix()}
	memberCount, revokedCount := summary.countAudience()
	summary.prepareFallbacks()
	assumed := d.config.LoadAudience(&summary.Job)
	replacements, err := d.loadReplacements(&summary.Job)
	var future *estimator
	v := d.takeView(&summary.Job, replacements, summary.Now, func() {
		future = newEstimator(&summary.Job, memberCount, d.recordCount, summary.Now, d.day, assumed)
		summary.EgressCurve = append([]Point{}, d.state.EgressCurve...)
	})
	if err != nil {
		summary.addWarning("the verdict cannot count the receipts of replaced invitations: " + err.Error())
		if v.verdict != nil {
			v.verdict.lacksReplacements = true
		}
	}

	tallies := v.tallyMembers(*future)
	summary.StatusCounts, summary.CauseCounts, summary.ClientCounts = map[Status]int{StatusRevoked: revokedCount}, map[string]int{}, map[string]int{}
	sessionCounts, keyReports, confirmations, absentCount := map[string]int{}, map[keyReport]int{}, map[confirmation]int{}, 0
	for _, counted := range tallies {
		summary.addTally(counted)
		future.addEstimator(&counted.future)
		counted.sources.addTo(sessionCounts)
		counted.keyReports.addTo(keyReports)
		counted.confirmations.addTo(confirmations)
		absentCount += counted.absentCount
	}
	summary.MemberCount = max(memberCount, future.joinedCount)
	if summary.StatusCounts[StatusNotJoined] = summary.MemberCount - future.joinedCount; v.verdict == nil {
		absentCount = summary.StatusCounts[StatusNotJoined]
	}
	if absentCount > 0 {
		summary.CauseCounts[string(StatusNotJoined)] = absentCount
	}
	summary.Embargoes, summary.Takedowns = summarizeEmbargoes(summary.Catalog, keyReports), v.summarizeTakedowns(confirmations)
	summary.Servers = slices.Clone(summary.Servers)
	for index, server := range summary.Servers {
		summary.Servers[index].MemberCount += sessionCounts[server.Address]
	}
	summary.addCurves(func(limit int64) (count int64) {
		for _, counted := range tallies {
			count += countUpTo(counted.knownTimes, limit)
		}
		return count
	}, future, &d.gains)
	summary.addVerdict(v.verdict != nil, future.hasRates)
	if summary.ScheduledTakedowns = v.listScheduledTakedowns(); summary.UnknownCount > 0 {
		summary.UnknownCause = v.verdict.describeUnknown()
	}
	summary.addVersions(tallies)
	summary.addAlerts()
	return summary
}

// addCurves combines the members that hold every piece by a time, which countKnown counts, with those that future draws.
func (s *Summary) addCurves(countKnown func(limit int64) int64, future *estimator, gains *gainCache) {
	futures := future.drawFutures()
	drawnTimes := future.listFinishTimes(futures)
	slices.Sort(drawnTimes)
	countEven := func(limit int64) int64 {
		return min(countKnown(limit)+int64(math.Round(float64(countUpTo(drawnTimes, limit))*future.weight)), int64(s.MemberCount))
	}
	s.UnevenGainCount = min(gains.estimateGain(future, futures), int64(s.MemberCount)-countEven(s.Deadline.Unix()))
	countExpected := func(limit int64) int64 {
		if !s.HasUnevenSwaps || s.UnevenGainCount == 0 {
			return countEven(limit)
		}
		// The curve spreads the gain evenly over the time left. After the deadline those members would have finished anyway.
		deadline := s.Deadline.Unix()
		return max(countEven(limit), countEven(min(limit, deadline))+s.UnevenGainCount*(min(limit, deadline)-s.Now)/max(deadline-s.Now, 1))
	}
	s.ForecastCount = countExpected(s.Deadline.Unix())
	s.ReportedCurve = buildCurve(countKnown, min(s.Published.Unix(), s.Deadline.Unix(), s.Now), s.Now)
	margin := s.Deadline.Sub(s.Published) / 10
	if end := s.Deadline.Add(max(margin, time.Second)).Unix(); end > s.Now {
		s.ForecastCurve = buildCurve(countExpected, s.Now, end)
	}
}

func countUpTo(sortedTimes []int64, limit int64) int64 {
	return int64(sort.Search(len(sortedTimes), func(index int) bool { return sortedTimes[index] > limit }))
}

// buildCurve samples countCompletions from start to end inclusive.
func buildCurve(countCompletions func(limit int64) int64, start, end int64) []Point {
	curve := make([]Point, curvePointCount)
	for index := range curve {
		instant := start + (end-start)*int64(index)/(curvePointCount-1)
		curve[index] = Point{Time: instant, Value: countCompletions(instant)}
	}
	return curve
}
