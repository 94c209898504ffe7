package report

import (
	"maps"
	"math"
	"slices"
	"time"

	"pollen/internal/platform/statistics"
)

// Phase is a point in a member's download.
type Phase int

// The phases, in their usual order. A member's completion follows them.
const (
	PhaseRegistered Phase = iota
	PhaseFirstPiece
	PhaseFileTable
	// PhaseFirstSwap is reached with the first whole piece from a partner.
	PhaseFirstSwap
	PhaseHalf
	PhaseLastPiece
	phaseCount
)

var phaseNames = [phaseCount]string{"registered", "first_piece", "file_table", "first_swap", "half", "last_piece"}

// Activity is a use of a member's online time.
type Activity int

// The activities before Syncing divide the online time: the uplink is busy, or it is idle for one
// reason. Syncing overlaps with those. docs/testing/lab.md defines each.
const (
	Sending Activity = iota
	Starting
	AwaitingRegistration
	AwaitingFirstPiece
	AwaitingPartner
	AwaitingSwap
	AwaitingOwnBlocks
	AwaitingPartnerBlocks
	Verifying
	Syncing
	activityCount
)

var activityNames = [activityCount]string{
	"sending", "starting", "awaiting_registration", "awaiting_first_piece", "awaiting_partner", "awaiting_swap",
	"awaiting_own_blocks", "awaiting_partner_blocks", "verifying", "syncing",
}

// TimelineIntervalCount is the number of equal intervals of Measurements.Timeline.
const TimelineIntervalCount = 300

// ActivityTimes has the time spent in each Activity.
type ActivityTimes [activityCount]time.Duration

// Add adds other to t.
func (t *ActivityTimes) Add(other *ActivityTimes) {
	for activity, duration := range other {
		t[activity] += duration
	}
}

// SumOnlineTime returns the sum of the activities that do not overlap.
func (t *ActivityTimes) SumOnlineTime() (total time.Duration) {
	for _, duration := range t[:Syncing] {
		total += duration
	}
	return total
}

// Timing says where the time of one member went.
type Timing struct {
	// Phases has the time from the start of the run at which each Phase was first reached, or zero.
	Phases     [phaseCount]time.Duration `json:"phases"`
	Activities ActivityTimes             `json:"activities"`
}

// ReachPhase records instant, unless phase was reached earlier.
func (t *Timing) ReachPhase(phase Phase, instant time.Duration) {
	if t.Phases[phase] == 0 {
		t.Phases[phase] = max(instant, 1)
	}
}

// ObserveHeld records the phases that depend only on the number of held pieces.
func (t *Timing) ObserveHeld(heldCount, pieceCount int, instant time.Duration) {
	if heldCount > 0 {
		t.ReachPhase(PhaseFirstPiece, instant)
	}
	if 2*heldCount >= pieceCount {
		t.ReachPhase(PhaseHalf, instant)
	}
	if heldCount == pieceCount {
		t.ReachPhase(PhaseLastPiece, instant)
	}
}

// Timeline has the seconds that all honest members together spent in each Activity, by interval
// of the run. A time.Duration would overflow at 292 years.
type Timeline [][activityCount]float64

// AddTimes adds times to the interval that contains instant.
func (t *Timeline) AddTimes(instant, deadline time.Duration, times *ActivityTimes) {
	index := min(max(int(float64(instant)/float64(deadline)*TimelineIntervalCount), 0), TimelineIntervalCount-1)
	t.extendTo(index + 1)
	for activity, duration := range times {
		(*t)[index][activity] += duration.Seconds()
	}
}

// Merge adds other to t.
func (t *Timeline) Merge(other Timeline) {
	t.extendTo(len(other))
	for index := range other {
		for activity, seconds := range other[index] {
			(*t)[index][activity] += seconds
		}
	}
}

func (t *Timeline) extendTo(length int) { *t = append(*t, make(Timeline, max(length-len(*t), 0))...) }

// Request names a kind of request whose durations are counted.
type Request string

// The requests.
const (
	// RequestRegistration lasts from the dial of a successful attempt to the coordinator's response.
	RequestRegistration Request = "registration"
	// RequestFailover lasts from the end of one registration to the next of the same process.
	RequestFailover Request = "failover"
	// RequestSwap lasts from a member's request for a piece to that piece's last block.
	RequestSwap Request = "swap"
	// RequestSync is a sync of the ledger or of received pieces.
	RequestSync Request = "sync"
)

// bucketsPerOctave limits the error of a percentile to 2.2%.
const bucketsPerOctave = 16

// Latencies has a histogram for each Request, keyed by the rounded, scaled logarithm of the nanoseconds.
type Latencies map[Request]map[int]int

// AddDuration counts one request.
func (l *Latencies) AddDuration(request Request, duration time.Duration) {
	l.addCount(request, int(math.Round(bucketsPerOctave*math.Log2(float64(max(duration, 1))))), 1)
}

// Merge adds the counts of other.
func (l *Latencies) Merge(other Latencies) {
	for request, counts := range other {
		for bucket, count := range counts {
			l.addCount(request, bucket, count)
		}
	}
}

func (l *Latencies) addCount(request Request, bucket, count int) {
	if *l == nil {
		*l = make(Latencies)
	}
	if (*l)[request] == nil {
		(*l)[request] = make(map[int]int)
	}
	(*l)[request][bucket] += count
}

// RequestFigures summarizes the durations of one Request.
type RequestFigures struct {
	Name       Request           `json:"name"`
	Count      int               `json:"count"`
	SecondsP50 statistics.Figure `json:"seconds_p50"`
	SecondsP99 statistics.Figure `json:"seconds_p99"`
}

func summarizeRequests(latencies Latencies) (requests []RequestFigures) {
	for _, request := range slices.Sorted(maps.Keys(latencies)) {
		figures, counts, shorterCount := RequestFigures{Name: request}, latencies[request], 0
		for _, count := range counts {
			figures.Count += count
		}
		for _, bucket := range slices.Sorted(maps.Keys(counts)) {
			seconds := statistics.Figure(math.Exp2(float64(bucket)/bucketsPerOctave) / float64(time.Second))
			if 100*shorterCount < 50*figures.Count {
				figures.SecondsP50 = seconds
			}
			if 100*shorterCount < 99*figures.Count {
				figures.SecondsP99 = seconds
			}
			shorterCount += counts[bucket]
		}
		requests = append(requests, figures)
	}
	return requests
}
