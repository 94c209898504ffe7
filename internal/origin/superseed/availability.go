package superseed

import (
	"cmp"
	"slices"
	"time"

	"pollen/internal/protocol/bitmap"
	"pollen/internal/protocol/identity"
)

const (
	// surveySize members are asked, the fastest of surveyPoolSize random ones:
	// they hold the most, so a piece that they all lack is evidence soonest.
	surveySize     = 48
	surveyPoolSize = 3 * surveySize
	// A survey is conclusive if the median piece has conclusiveHolderCount holders.
	conclusiveHolderCount = 12
	// A piece is lost if it has under 1/lostHolderRatio of the median's holders.
	lostHolderRatio = 12
	// The 1/trimDivisor of the respondents that claim the most are not counted as
	// holders: they are about to leave, or they lie.
	trimDivisor = 8
	// A loss is large above 1/largeLossDivisor of the pack.
	largeLossDivisor = 4
	// The interval is a part of the first copy's duration, and grows while
	// surveys are inconclusive.
	surveysPerCopy    = 16
	minSurveyInterval = time.Second
	// A piece that was dealt again gets this many intervals to spread.
	respreadIntervalCount = 3
	// Lost pieces go to the carrierCount respondents that hold the most, since those
	// trade with the members that will need them first. One that holds more than
	// maxCarrierProgress would leave before passing them on.
	carrierCount       = 16
	maxCarrierProgress = 0.9
)

// holdingsSurvey finds pieces that were delivered and that the swarm cannot get,
// because their holders left or withhold them. Left to rescue, one such piece
// would cost the origin a piece for every member: a member that lacks only that
// piece cannot buy it. A survey also finds what the swarm holds after the origin
// has lost its state.
type holdingsSurvey struct {
	isOpen    bool
	startTime time.Time
	pending   []identity.MemberID // asked, and not yet answered
	replies   []surveyReply
	carriers  []*recipient // least recently used first

	lastTime          time.Time
	inconclusiveCount int
	totalLostCount    int
	// isCurrent is true if a survey found no loss and nobody has left since it began.
	// Complete members leave with their pieces, so any departure can cause one.
	isCurrent         bool
	suspectsLostState bool
}

type surveyReply struct {
	respondent *recipient
	held       *bitmap.Bitmap
}

// StartSurvey returns the members to ask for their holdings, or nil if no survey
// is due. The caller passes the answers to AddSurveyReply, then calls FinishSurvey.
func (d *Dealer) StartSurvey(now time.Time) []identity.MemberID {
	if !d.isSurveyDue(now) {
		return nil
	}
	pool := make([]*recipient, 0, surveyPoolSize)
	for _, index := range d.random.Perm(len(d.present))[:min(len(d.present), surveyPoolSize)] {
		pool = append(pool, d.present[index])
	}
	slices.SortStableFunc(pool, func(left, right *recipient) int {
		return cmp.Compare(d.seeding.computeCreditedRate(right), d.seeding.computeCreditedRate(left))
	})
	d.survey.isOpen, d.survey.isCurrent, d.survey.startTime = true, true, now
	for _, r := range pool[:min(len(pool), surveySize)] {
		d.survey.pending = append(d.survey.pending, r.member)
	}
	return slices.Clone(d.survey.pending)
}

// AddSurveyReply records the pieces that member holds, if it was asked, and
// reports whether every member has now answered. It keeps held until FinishSurvey.
func (d *Dealer) AddSurveyReply(member identity.MemberID, held *bitmap.Bitmap) bool {
	index := slices.Index(d.survey.pending, member)
	if index < 0 {
		return false
	}
	d.survey.pending = slices.Delete(d.survey.pending, index, index+1)
	d.survey.replies = append(d.survey.replies, surveyReply{d.recipients[member], held})
	return len(d.survey.pending) == 0
}

// FinishSurvey evaluates the replies so far and returns the number of pieces
// that will be dealt again. It does nothing if no survey is open.
func (d *Dealer) FinishSurvey(now time.Time) (lostCount int) {
	survey := &d.survey
	if !survey.isOpen {
		return 0
	}
	survey.lastTime = now
	slices.SortStableFunc(survey.replies, func(left, right surveyReply) int { return right.held.Count() - left.held.Count() })
	if d.IsSeeding() {
		d.skipWidespreadPieces()
	} else {
		lostCount = d.returnLostPieces(now)
		survey.chooseCarriers()
		d.rescueUntradablePieces(now)
	}
	survey.isOpen, survey.pending, survey.replies = false, nil, nil
	return lostCount
}

func (s *holdingsSurvey) chooseCarriers() {
	s.carriers = s.carriers[:0]
	for _, reply := range s.replies {
		progress := float64(reply.held.Count()) / float64(reply.held.Len())
		if len(s.carriers) < carrierCount && progress <= maxCarrierProgress && !reply.respondent.isDemoted {
			s.carriers = append(s.carriers, reply.respondent)
		}
	}
}

// takeCarrier returns the next carrier with room for a piece, or nil.
func (s *holdingsSurvey) takeCarrier() *recipient {
	index := slices.IndexFunc(s.carriers, func(r *recipient) bool { return r.entries[GrantFirstCopy].isQueued })
	if index < 0 {
		return nil
	}
	carrier := s.carriers[index]
	s.carriers = append(slices.Delete(s.carriers, index, index+1), carrier)
	return carrier
}

// handleUnexpectedDuplicate reacts to a member that had a piece believed absent
// from the swarm. A large loss is then measured again rather than dealt: a member
// that is moving to a new version reports few pieces until it has kept its old ones.
func (d *Dealer) handleUnexpectedDuplicate() {
	d.survey.suspectsLostState = true
	if !d.IsSeeding() && d.survey.totalLostCount > 0 && d.deck.lost.Count() > d.config.PieceCount/largeLossDivisor {
		d.deck.lost, d.survey.isCurrent = bitmap.New(d.config.PieceCount), false
	}
}

func (d *Dealer) isSurveyDue(now time.Time) bool {
	interval := d.computeSurveyInterval()
	if d.survey.isOpen || len(d.present) == 0 || now.Sub(d.survey.lastTime) < interval {
		return false
	}
	if d.IsSeeding() {
		return d.survey.suspectsLostState
	}
	canConclude := len(d.present) > conclusiveHolderCount || d.absentCount == 0 && d.isReconnectPeriodOver(now)
	needsSpreadTime := d.countActive() > smallSwarmSize && now.Sub(d.deck.lastFirstCopy) < interval
	return !d.survey.isCurrent && canConclude && !d.deck.hasPending() && !needsSpreadTime
}

func (d *Dealer) computeSurveyInterval() time.Duration {
	interval := max(d.computeEmissionTime(d.config.PieceCount)/surveysPerCopy, minSurveyInterval)
	return interval + interval*time.Duration(d.survey.inconclusiveCount)/4
}

// skipWidespreadPieces removes from the first copy what over a third of the
// respondents hold.
func (d *Dealer) skipWidespreadPieces() {
	d.survey.suspectsLostState, d.survey.isCurrent = false, false
	for piece, holderCount := range d.countHolders(d.survey.replies) {
		if 3*int(holderCount) > len(d.survey.replies) {
			d.deck.skipPiece(piece)
		}
	}
}

// countHolders counts, for each piece, the replies that hold it. The piece's
// recipient is left out, because it may be withholding it.
func (d *Dealer) countHolders(replies []surveyReply) []uint8 {
	holderCounts := make([]uint8, d.config.PieceCount)
	for _, reply := range replies {
		for piece := range reply.held.All() {
			if d.deck.lastDeals[piece].member != reply.respondent.member {
				holderCounts[piece]++
			}
		}
	}
	return holderCounts
}

// isCensus reports whether every active member has answered the open survey.
func (d *Dealer) isCensus(now time.Time) bool {
	return len(d.survey.replies) >= d.countActive() && d.isReconnectPeriodOver(now)
}

// returnLostPieces evaluates a survey that followed the first copy.
func (d *Dealer) returnLostPieces(now time.Time) (lostCount int) {
	survey, replies := &d.survey, d.survey.replies
	holderCounts := d.countHolders(replies[len(replies)/trimDivisor:])
	median := int(slices.Sorted(slices.Values(holderCounts))[d.config.PieceCount/2])
	isCensus := d.isCensus(now)
	for piece, holderCount := range holderCounts {
		isExtinct := isCensus && !slices.ContainsFunc(replies, func(reply surveyReply) bool { return reply.held.Has(piece) })
		if (isExtinct || int(holderCount+1)*lostHolderRatio <= median) && d.returnLostPiece(piece) {
			lostCount++
		}
	}
	if median >= conclusiveHolderCount || isCensus && len(replies) <= conclusiveHolderCount {
		survey.inconclusiveCount = 0
	} else {
		survey.inconclusiveCount++
		survey.isCurrent = false
	}
	// Replies can be false, so losses beyond one copy are paced like excess rescue.
	if survey.totalLostCount += lostCount; survey.totalLostCount > d.config.PieceCount {
		survey.lastTime = now.Add(d.computeExcessDelay(lostCount))
	}
	return lostCount
}

// returnLostPiece has a rare piece dealt again, unless it has had no time to spread.
func (d *Dealer) returnLostPiece(piece int) bool {
	d.survey.isCurrent = false
	deal := d.deck.lastDeals[piece]
	if r := d.recipients[deal.member]; r != nil {
		spreadTime := d.computeSurveyInterval()
		if deal.wasLost && r.presentIndex >= 0 {
			spreadTime *= respreadIntervalCount
		}
		if slices.Contains(r.unsettled, piece) || d.survey.startTime.Sub(deal.time) < spreadTime {
			return false
		}
		r.isDemoted = true
		d.updateQueues(r)
	}
	d.deck.delivered.Clear(piece)
	d.deck.returnPiece(piece)
	return true
}
