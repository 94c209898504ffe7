package dashboard

import (
	"math"
	"slices"
	"sort"
	"time"

	"pollen/internal/protocol/wire"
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

// CoordinatorSummary describes one coordinator of the catalog.
type CoordinatorSummary struct {
	Address     string `json:"address"`
	Linked      bool   `json:"linked"`
	MemberCount int    `json:"member_count"`
	EgressBytes int64  `json:"egress_bytes"`
}

// LiveSummary adds up the viewers' reports.
type LiveSummary struct {
	ViewerCount      int   `json:"viewer_count"`
	OnTimeChunkCount int64 `json:"on_time_chunk_count"`
	MissedChunkCount int64 `json:"missed_chunk_count"`
}

// Summary is the state of the whole swarm.
type Summary struct {
	Job
	Now          int64          `json:"now"`
	OnlineCount  int            `json:"online_count"`
	StatusCounts map[Status]int `json:"status_counts"`
	CauseCounts  map[string]int `json:"cause_counts"`
	// ForecastCount estimates the completions at the deadline.
	ForecastCount int64   `json:"forecast_count"`
	ReportedCurve []Point `json:"reported_curve"`
	ForecastCurve []Point `json:"forecast_curve"`
	// Histogram counts the incomplete members that have joined, by progress.
	Histogram [histogramBinCount]int `json:"histogram"`
	// EgressCurve is the cumulative egress of this server, across restarts.
	EgressCurve  []Point              `json:"egress_curve"`
	EgressBytes  int64                `json:"egress_bytes"`
	Live         LiveSummary          `json:"live"`
	Coordinators []CoordinatorSummary `json:"coordinators"`
}

// Summarize computes the current Summary.
func (d *Dashboard) Summarize() *Summary {
	summary := &Summary{Job: d.config.GetJob(), Now: d.config.Now().Unix(), StatusCounts: map[Status]int{}, CauseCounts: map[string]int{}}
	summary.EgressBytes = d.getEgressBytes()
	var reportedTimes, estimatedTimes []int64
	memberCounts := map[string]int{}

	d.mutex.Lock()
	summary.MemberCount = max(summary.MemberCount, len(d.members))
	summary.StatusCounts[StatusNotJoined] = summary.MemberCount - len(d.members)
	summary.EgressCurve = append([]Point{}, d.egressCurve...)
	future := newEstimator(&summary.Job, summary.Now)
	for member, record := range d.members {
		result := assessMember(record, &summary.Job, summary.Now)
		summary.addMember(record, result)
		future.addMember(member, record, result)
		memberCounts[record.source]++
		switch {
		case result.hasCompleted():
			reportedTimes = append(reportedTimes, result.finishTime)
		case result.status == StatusProbablyComplete || result.status == StatusVerifying:
			estimatedTimes = append(estimatedTimes, max(result.finishTime, summary.Now+1))
		}
	}
	for _, address := range summary.CoordinatorAddresses {
		record := d.coordinators[address]
		summary.Coordinators = append(summary.Coordinators, CoordinatorSummary{address, record.isLinked, memberCounts[address], record.egressBytes})
	}
	d.mutex.Unlock()

	summary.addCurves(slices.Concat(reportedTimes, estimatedTimes), future)
	return summary
}

func (s *Summary) addMember(record *memberRecord, result assessment) {
	s.StatusCounts[result.status]++
	if result.cause != "" {
		s.CauseCounts[result.cause]++
	}
	if !result.hasCompleted() {
		s.Histogram[min(int(result.progress)*histogramBinCount/wire.FullProgress, histogramBinCount-1)]++
	}
	if record.isOnline() {
		s.OnlineCount++
		if record.Report.Stream != 0 {
			s.Live.ViewerCount++
		}
	}
	s.Live.OnTimeChunkCount += int64(record.Report.OnTimeChunkCount)
	s.Live.MissedChunkCount += int64(record.Report.MissedChunkCount)
}

// addCurves combines the finish times of the members that hold every piece with those that future draws.
func (s *Summary) addCurves(knownTimes []int64, future *estimator) {
	drawnTimes := future.drawFinishTimes()
	slices.Sort(knownTimes)
	slices.Sort(drawnTimes)
	countKnown := func(limit int64) int64 { return countUpTo(knownTimes, limit) }
	countExpected := func(limit int64) int64 {
		return countKnown(limit) + int64(math.Round(float64(countUpTo(drawnTimes, limit))/float64(future.drawCount)))
	}
	s.ForecastCount = countExpected(s.Deadline.Unix())
	s.ReportedCurve = buildCurve(countKnown, min(s.Published.Unix(), s.Now), s.Now)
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
