package download

import (
	"cmp"
	"time"

	"pollen/internal/peer/demand"
	"pollen/internal/peer/partners"
	"pollen/internal/peer/picker"
	"pollen/internal/peer/store"
	"pollen/internal/peer/trade"
	"pollen/internal/protocol/bitmap"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/wire"
)

// maxInitialRound limits a round while nothing is known about the link, which may
// be a thousand times faster than assumed.
const maxInitialRound = 100 * time.Millisecond

// The first and last latencyBoundCount pieces, and at most 1/latencyBoundDivisor of the pack,
// have too few open swaps to hide a round's delay. Their rounds take latencyBoundRound.
const (
	latencyBoundCount   = 32
	latencyBoundDivisor = 32
	latencyBoundRound   = 20 * time.Millisecond
)

// deferralTimeout bounds how long a file waits for the piece of an interrupted swap, whose partner may never return.
const deferralTimeout = time.Minute

// swarm is the trading state of a Download. Only the engine's calls and events may use it.
type swarm struct {
	*Download
	progress
	picker          *picker.Picker
	removed         *bitmap.Bitmap // selection.Selection.Removed, or nil
	partnerSet      *partners.Set
	partners        []*partner // in order of admission
	unevenPartners  []*unevenPartner
	withdrawnCount  int   // pieces, since Open
	unreadableBytes int64 // that the store holds, and that picker counts as skipped
	budgetRate      float64
	// The limits on the sum of the partners' UnsentCount, for a request and for an answer.
	backlogLimit, answerBacklogLimit int

	urgency   urgency
	play      playPlan
	newcomer  newcomer
	outage    outage
	swapMeter demand.SwapMeter
	// tradingStart is since when the member has been trading with a piece to offer, or zero.
	tradingStart    time.Time
	tableWaitStart  time.Time // see isTableOverdue
	swapsResumeTime time.Time // see SuspendSwaps
	// grantedPieces are reserved for an origin or as a donor's extra pieces. swapMeter omits them.
	grantedPieces map[int]bool
	owedPieces    []int // see listAwaitedPieces
}

// Info implements trade.Swarm.
func (s *swarm) Info() trade.SwarmInfo {
	return trade.SwarmInfo{Content: wire.ContentID(s.config.Header.ContentID()), PieceSize: s.config.Header.PieceSize, IsPreferred: s.config.IsPreferred}
}

// ReadPiece implements trade.Storage.
func (s *swarm) ReadPiece(piece wire.PieceID, buffer []byte) (proof, data []byte, err error) {
	proof, data, err = s.store.ReadPiece(piece.PackIndex(), buffer)
	return proof, data, s.explainReadError(piece.PackIndex(), err)
}

// VerifyProof implements trade.Storage.
func (s *swarm) VerifyProof(piece wire.PieceID, proof []byte) (trade.BlockVerifier, error) {
	return s.store.VerifyProof(piece.PackIndex(), proof)
}

// WritePiece implements trade.Storage.
func (s *swarm) WritePiece(piece wire.PieceID, proof, data []byte) error {
	return s.store.WritePiece(piece.PackIndex(), proof, data)
}

// PlanRound implements trade.Policy.
func (s *swarm) PlanRound(now time.Time) trade.RoundConfig {
	s.picker.ExpireDeferrals(now)
	s.raiseGuessedRate(now)
	s.partnerSet.SetParameters(s.buildParameters())
	s.updateQuota(now)
	s.backlogLimit, s.answerBacklogLimit = s.partnerSet.BacklogLimits()
	for _, p := range s.partners {
		p.updateRecord(now)
	}
	s.planBarters(now)
	s.planUrgentSwaps(now)
	s.planOutage(now)
	s.partnerSet.AdaptTarget(now, s.readBottleneckUtilization())
	s.partnerSet.Rotate(now, s.config.Uplink.Utilization())
	isTableOverdue := s.isTableOverdue(now)
	s.isStarved = s.isTrading() && (s.partnerSet.IsStarved(now, s.picker.HeldOrSkipped().Count()) || isTableOverdue)
	if !s.isTrading() || s.picker.Held().Count() == 0 {
		s.tradingStart = time.Time{}
	} else if s.tradingStart.IsZero() {
		s.tradingStart = now
	}
	s.publishProgress()
	timers := s.partnerSet.Timers()
	if s.urgency.hasWaitingPair {
		timers.Round = min(timers.Round, max(timers.Round/4, latencyBoundRound))
	}
	if s.isLatencyBound() || s.countLegs() > 0 || s.play.isBufferLow() {
		timers.Round = min(timers.Round, latencyBoundRound)
	}
	s.store.SetCommitInterval(2 * timers.Round)
	config := trade.RoundConfig{
		RoundInterval:    timers.Round,
		PollInterval:     timers.Starvation / 4,
		RetryInterval:    timers.Starvation / 4,
		MaxRetryInterval: timers.Idle,
		RedialInterval:   timers.Idle,
		StallTimeout:     timers.Stall,
	}
	if s.config.Uplink.Rate() == 0 && s.guessedRate == 0 {
		config.RoundInterval = min(config.RoundInterval, maxInitialRound)
	}
	if s.isTrading() && !s.areSwapsSuspended() {
		config.FreeSlots = s.countDials(now)
	} else {
		config.PollInterval = timers.Stall
	}
	return config
}

// readBottleneckUtilization is 1 on an overloaded CPU, to which more partners would only add.
func (s *swarm) readBottleneckUtilization() float64 {
	if s.config.Engine.IsOverloaded() {
		return 1
	}
	return s.config.Uplink.Utilization()
}

func (s *swarm) isLatencyBound() bool {
	held := s.picker.Held()
	missingCount := int(s.missingBytes / int64(s.config.Header.PieceSize))
	return s.isTrading() && min(held.Count(), missingCount) <= min(latencyBoundCount, held.Len()/latencyBoundDivisor)
}

// AddPartner implements trade.Policy.
func (s *swarm) AddPartner(now time.Time, stats *trade.PartnerStats) trade.Partner {
	hasScarcePath := s.config.Topology.HasScarcePath(stats.Member)
	if !s.mayTradeWith(stats.Member) {
		return nil
	}
	if hasRoom := s.partnerSet.HasRoomFor(hasScarcePath, stats.UploadRate) || stats.IsOftenRefused && s.partnerSet.MakeRoom(now); !hasRoom {
		return nil
	}
	return s.admitPartner(now, stats)
}

func (s *swarm) admitPartner(now time.Time, stats *trade.PartnerStats) *partner {
	p := &partner{
		swarm: s, stats: stats, record: s.partnerSet.Add(now),
		announcement: newSnapshot(s.picker.Held()),
		delivery:     newDeliveryMeter(now, s.config.Header.PieceSize, stats.UploadRate),
	}
	p.record.SetScarcePath(s.config.Topology.HasScarcePath(stats.Member))
	s.partners = append(s.partners, p)
	return p
}

// Holds implements trade.Policy.
func (s *swarm) Holds(piece wire.PieceID) bool {
	return s.picker.Held().Has(piece.PackIndex())
}

// Reserve implements trade.Policy.
func (s *swarm) Reserve(piece wire.PieceID) bool {
	return s.picker.Reserve(piece.PackIndex())
}

// Release implements trade.Policy.
func (s *swarm) Release(piece wire.PieceID) {
	s.picker.Release(piece.PackIndex())
	delete(s.grantedPieces, piece.PackIndex())
	s.config.Engine.Wake()
}

// DeferPiece implements trade.DeferringPolicy.
func (s *swarm) DeferPiece(now time.Time, piece wire.PieceID) {
	s.picker.DeferPiece(piece.PackIndex(), now.Add(deferralTimeout))
}

func (s *swarm) buildParameters() partners.Parameters {
	return partners.Parameters{
		PackSize:   s.config.Header.TotalSize,
		PieceSize:  s.config.Header.PieceSize,
		UploadRate: cmp.Or(s.config.Uplink.Rate(), max(s.guessedRate, wire.AssumedUploadRate)),
		BudgetRate: s.budgetRate,

		IsRateLowerBound: !s.config.Uplink.IsMeasured(),
		RoundTrip:        s.config.Topology.GetRoundTrip(),
		IsSymmetric:      s.config.Topology.IsSymmetric(),
	}
}

// raiseGuessedRate keeps the guess above the rate achieved. A member that has
// never filled its uplink is then matched with ever faster partners until it does.
func (s *swarm) raiseGuessedRate(now time.Time) {
	achievedRate := s.readDownloadRate(now)
	if s.config.Uplink.Rate() == 0 && achievedRate > s.guessedRate*0.75 {
		s.guessedRate = 2 * achievedRate
	}
}

func (s *swarm) markHeld(pieces []int) {
	for _, piece := range pieces {
		if s.picker.IsReserved(piece) && !s.grantedPieces[piece] {
			s.swapMeter.AddBytes(time.Now(), s.GetHeader(), int64(s.config.Header.PieceSize))
		}
		delete(s.grantedPieces, piece)
	}
	s.offerPieces(pieces)
	s.recordPlayRate(time.Now(), pieces)
	s.heldRate.AddBytes(time.Now(), s.config.Header.PieceOffset(len(pieces)), s.rateWindow)
	s.publishProgress()
}

func (s *swarm) withdrawPieces(pieces []int) {
	for _, piece := range pieces {
		s.picker.Withdraw(piece)
		s.picker.Release(piece)
		delete(s.grantedPieces, piece)
	}
	s.withdrawnCount += len(pieces)
	s.announceChanges(pieces, changeLost)
	s.publishProgress()
	s.notifyStatusChange()
}

func (s *swarm) setStoreStatus(status store.Status) {
	previous := s.storeStatus
	if s.storeStatus = status; status.UnreadablePieces != previous.UnreadablePieces {
		s.applySelection(s.store.Selection())
	}
	s.publishProgress()
	s.notifyStatusChange()
}

func (s *swarm) isTrading() bool { return s.canStorePieces() && !s.isUserPaused.Load() }

func (s *swarm) mayTradeWith(member identity.MemberID) bool {
	return s.isTrading() && !s.areSwapsSuspended() && (s.config.IsInAudience == nil || s.config.IsInAudience(member))
}
