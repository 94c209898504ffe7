package lab

import (
	"time"

	"pollen/internal/protocol/bitmap"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/trace"
	"pollen/internal/scenario"
	"pollen/internal/testbed/report"
)

// processKinds are the events that a timingReader needs besides those of the pack.
var processKinds = []trace.Kind{trace.ProcessStarted, trace.Registered, trace.RegistrationEnded, trace.TradingChanged, trace.DiskSynced}

var tradingActivities = map[trace.TradingState]report.Activity{
	trace.NoPartner: report.AwaitingPartner, trace.NoSwap: report.AwaitingSwap,
	trace.AllSent: report.AwaitingPartnerBlocks, trace.HasUnsent: report.AwaitingOwnBlocks,
}

// sendingOrder lists the states from which an interval's sending time is taken, those that send most first.
var sendingOrder = []report.Activity{
	report.AwaitingOwnBlocks, report.AwaitingPartnerBlocks, report.AwaitingSwap, report.AwaitingPartner,
	report.AwaitingFirstPiece, report.AwaitingRegistration, report.Verifying, report.Starting,
}

// uplinkSample is the kernel's count of what each of a machine's members sent since the previous sample.
type uplinkSample struct {
	End time.Duration
	// SentBytes is keyed by the index into Plan.Members.
	SentBytes map[int]int64
}

// timingReader divides one member's online time by the states in its trace and the samples of its uplink.
type timingReader struct {
	plan            *scenario.Plan
	member          *scenario.Member
	interruptions   []scenario.Interval
	tablePieceCount int

	timing    report.Timing
	timeline  report.Timeline
	latencies report.Latencies

	// The time before cursor is accounted for. samples[0] ends the interval whose times are in current.
	cursor  time.Duration
	samples []uplinkSample
	current report.ActivityTimes
	// unassignedSending did not fit in the earlier intervals, because packets leave the queue whole.
	unassignedSending time.Duration
	lastSyncEnd       time.Duration
	activity          report.Activity
	isComplete        bool
	process           processState
}

// processState is what a timingReader knows of the member's current process.
type processState struct {
	isStarted, isStoreOpen, isRegistered bool
	tradingState                         trace.TradingState
	registrationEnd                      time.Duration
	requestTimes                         map[swapKey]time.Duration
}

type swapKey struct {
	partner  identity.MemberID
	sequence uint64
}

// addEvent takes an event of the process or of the pack, and the pieces that are held after it.
func (r *timingReader) addEvent(event trace.Event, instant time.Duration, held *bitmap.Bitmap) {
	if r.isComplete {
		return
	}
	r.advanceTo(instant)
	process, key := &r.process, swapKey{event.Partner, event.Sequence}
	switch event.Kind {
	case trace.ProcessStarted:
		*process = processState{isStarted: true, requestTimes: make(map[swapKey]time.Duration)}
	case trace.StoreOpened:
		process.isStoreOpen = true
	case trace.Registered:
		r.timing.ReachPhase(report.PhaseRegistered, instant)
		r.latencies.AddDuration(report.RequestRegistration, time.Duration(event.Sequence))
		if process.isRegistered {
			r.latencies.AddDuration(report.RequestFailover, instant-process.registrationEnd)
		}
		process.isRegistered = true
	case trace.RegistrationEnded:
		process.registrationEnd = instant
	case trace.TradingChanged:
		process.tradingState = trace.TradingState(event.Offset)
	case trace.DiskSynced:
		r.latencies.AddDuration(report.RequestSync, time.Duration(event.Sequence))
		// Two syncs can overlap. Each counts in the interval in which it ends.
		r.current[report.Syncing] += min(time.Duration(event.Sequence), max(instant-r.lastSyncEnd, 0))
		r.lastSyncEnd = instant
	case trace.SwapRequested:
		if process.isStarted {
			process.requestTimes[key] = instant
		}
	case trace.PieceReceived:
		r.timing.ReachPhase(report.PhaseFirstSwap, instant)
		if requestTime, isTimed := process.requestTimes[key]; isTimed {
			r.latencies.AddDuration(report.RequestSwap, instant-requestTime)
			delete(process.requestTimes, key)
		}
	case trace.PieceHeld, trace.PieceRestored:
		r.timing.ObserveHeld(held.Count(), held.Len(), instant)
		if int(event.Piece) < r.tablePieceCount && r.holdsTable(held) {
			r.timing.ReachPhase(report.PhaseFileTable, instant)
		}
	case trace.Complete:
		r.isComplete = true
	}
	r.activity = r.classifyState(held)
}

func (r *timingReader) holdsTable(held *bitmap.Bitmap) bool {
	for piece := range r.tablePieceCount {
		if !held.Has(piece) {
			return false
		}
	}
	return true
}

// classifyState returns why the uplink would be idle.
func (r *timingReader) classifyState(held *bitmap.Bitmap) report.Activity {
	switch process := &r.process; {
	case held.IsFull():
		return report.Verifying
	case held.Count() > 0:
		return tradingActivities[process.tradingState]
	case !process.isStoreOpen && (process.isRegistered || r.timing.Phases[report.PhaseFirstPiece] > 0):
		return report.Starting
	case !process.isStoreOpen:
		return report.AwaitingRegistration
	}
	return report.AwaitingFirstPiece
}

// advanceTo assigns the online time until instant to the current activity.
func (r *timingReader) advanceTo(instant time.Duration) {
	for len(r.samples) > 0 && r.cursor < instant {
		end := max(min(instant, r.samples[0].End), r.cursor)
		r.current[r.activity] += r.member.OnlineTime(end, r.interruptions...) - r.member.OnlineTime(r.cursor, r.interruptions...)
		if r.cursor = end; end >= r.samples[0].End {
			r.closeInterval()
		}
	}
}

func (r *timingReader) closeInterval() {
	r.unassignedSending += time.Duration(float64(r.samples[0].SentBytes[r.member.Index]) / r.member.Upload * float64(time.Second))
	for _, activity := range sendingOrder {
		duration := min(r.unassignedSending, r.current[activity])
		r.current[activity] -= duration
		r.current[report.Sending] += duration
		r.unassignedSending -= duration
	}
	r.timing.Activities.Add(&r.current)
	// A sample is read shortly after the end of the timeline's interval.
	r.timeline.AddTimes(r.samples[0].End-r.plan.Deadline()/report.TimelineIntervalCount/2, r.plan.Deadline(), &r.current)
	r.samples, r.current = r.samples[1:], report.ActivityTimes{}
}

// finishReading accounts for the time after the last event.
func (r *timingReader) finishReading() {
	if !r.isComplete {
		r.advanceTo(r.plan.Deadline())
	}
	if len(r.samples) > 0 {
		r.closeInterval()
	}
}
