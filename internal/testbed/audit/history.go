package audit

import (
	"errors"
	"fmt"
	"io/fs"
	"math"
	"slices"
	"time"

	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/trace"
)

// history is the state of one honest member as of the last replayed event.
type history struct {
	run    *Run
	member Member
	result Result
	now    time.Time

	processStart time.Time

	faultCount int    // disk faults that have happened so far
	corrupted  bool   // the disk may contain injected damage
	device     uint16 // see Member.findDevice

	detectionDeadline    time.Time                         // zero unless a rollback is undetected
	undetectedAgreements map[identity.MemberID][]time.Time // made during such a rollback
	lostBalances         map[identity.MemberID]int         // the highest at any wipe or rollback
	swapTimes            map[identity.MemberID][]time.Time // of the events with each partner, before the last disk fault

	pieces       map[pieceKey]pieceFlags
	fragments    map[pieceKey]bool         // verified by this process
	heldSince    map[pieceKey]time.Time    // kept until the last disk fault
	lossTimes    map[pieceKey]time.Time    // of the last removal, wipe or rollback that took each piece
	requestTimes map[transferKey]time.Time // of the requests without an agreement
	packs        map[uint64]int            // piece count by content
	packStates   map[string]*packState     // by name
	transfers    map[transferKey]transferState
	balances     map[identity.MemberID]int // pieces given minus pieces received, across all disk faults
	excesses     []excess
	exposures    map[identity.MemberID]*exposure
	donor        donorState

	playback       playback
	playedSegments map[uint64]bool
	lastOutcome    time.Time
}

type historyMap map[identity.MemberID]*history

func newHistory(run *Run, member Member) *history {
	return &history{
		run:                  run,
		member:               member,
		result:               Result{MemberCount: 1, TracedCompletions: CompletionTimes{member.ID: math.MaxInt64}},
		pieces:               map[pieceKey]pieceFlags{},
		fragments:            map[pieceKey]bool{},
		heldSince:            map[pieceKey]time.Time{},
		lossTimes:            map[pieceKey]time.Time{},
		requestTimes:         map[transferKey]time.Time{},
		packs:                map[uint64]int{},
		packStates:           map[string]*packState{},
		transfers:            map[transferKey]transferState{},
		balances:             map[identity.MemberID]int{},
		exposures:            map[identity.MemberID]*exposure{},
		undetectedAgreements: map[identity.MemberID][]time.Time{}, lostBalances: map[identity.MemberID]int{},
		swapTimes:      map[identity.MemberID][]time.Time{},
		donor:          newDonorState(),
		playedSegments: map[uint64]bool{},
	}
}

func (h *history) replayTrace(traceDirectory string) error {
	// A member that never arrived has no trace.
	if err := trace.ReadDirectory(traceDirectory, h.applyEvent); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if h.member.HasRun && h.result.EventCount == 0 {
		h.result.AddViolation(MissingEvidence, "member %d ran, but %s has no trace", h.member.ID, traceDirectory)
	}
	h.checkOutput()
	h.checkDonorCap()
	h.checkLastOutcome()
	h.checkFetchedSegments()
	return nil
}

func (h *history) applyEvent(event trace.Event) {
	h.result.EventCount++
	h.now = time.Unix(0, event.Time)
	h.applyDiskFaults()
	h.applyPieceEvent(event)
	h.applyFragmentEvent(event)
	h.applyRollbackEvent(event)
	h.recordSwapTime(event)
	h.applyUnevenEvent(event)
	h.applySwapEvent(event)
	h.applyExposureEvent(event)
	h.applyLiveEvent(event)
	h.checkAudience(event)
	if event.Kind == trace.PartnerBanned && !slices.Contains(h.run.Misbehaving, event.Partner) {
		h.addViolation(Integrity, "banned honest member %d for invalid data", event.Partner)
	}
}

func (h *history) applyDiskFaults() {
	for _, fault := range h.member.DiskFaults[h.faultCount:] {
		if fault.Time.After(h.now) {
			return
		}
		h.faultCount++
		switch fault.Kind {
		case DiskWiped:
			h.corrupted = false
			if h.hasStoredSwap(fault.Time) { // Any other wipe is no loss, so an earlier rollback stays undetected.
				h.detectionDeadline = time.Time{}
			}
			h.replaceDisk(fault)
		case DiskRolledBack: // a copy of a running peer's disk need not be consistent
			h.corrupted = h.corrupted || !fault.IsAtomic
			if fault.DetectionDeadline.After(h.detectionDeadline) { // An earlier rollback may still be undetected.
				h.detectionDeadline = fault.DetectionDeadline
			}
			h.replaceDisk(fault)
		case DiskCorrupted:
			h.corrupted = true
		}
	}
}

func (h *history) hasLaterDiskFault() bool { return h.faultCount < len(h.member.DiskFaults) }

func (h *history) replaceDisk(fault DiskFault) {
	for _, pack := range h.packStates {
		restored := pack.findDiskVersion(fault.SnapshotTime)
		pack.diskVersions = append(pack.diskVersions, diskVersion{fault.Time, restored.version, restored.content})
	}
	h.discardPieces(fault)
	h.playback, h.device = playback{}, h.member.findDevice(h.now)
	h.resetExposures(fault)
	for partner, balance := range h.balances {
		h.lostBalances[partner] = max(h.lostBalances[partner], balance)
	}
}

func (h *history) addViolation(rule Rule, format string, arguments ...any) {
	h.addViolationAt(h.now, rule, format, arguments...)
}

func (h *history) addViolationAt(instant time.Time, rule Rule, format string, arguments ...any) {
	h.result.AddViolation(rule, "member %d by %s: %s", h.member.ID, formatTime(instant), fmt.Sprintf(format, arguments...))
}

func formatTime(instant time.Time) string { return instant.UTC().Format("15:04:05.000000") }
