package download

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"pollen/internal/peer/entry"
	"pollen/internal/peer/originclient"
	"pollen/internal/protocol/bitmap"
	"pollen/internal/protocol/merkle"
	"pollen/internal/protocol/trace"
	"pollen/internal/protocol/wire"
)

// planInterval spaces the searches for a plan, each of which reads the partners' bitmaps.
const planInterval = 100 * time.Millisecond

// newcomer is the state of a member that barters for its first pieces.
type newcomer struct {
	barter *barter
	// start is when it begins to look for a barter, or zero before its first demand.
	start, planTime time.Time
	isScheduled     bool // by an origin
	isSeedRefused   bool
}

// barter has the legs of a newcomer, which takes collections[i] from partners[i].
type barter struct {
	partners        [2]*partner
	collections     [2]*collection
	isSeedRequested bool
}

func (b *barter) isFinished() bool {
	return b.collections[0].isWritten.Load() && b.collections[1].isWritten.Load() && !b.partners[0].IsBartering() && !b.partners[1].IsBartering()
}

// isNewcomer is false after a correction for a member that may lack only the file table.
func (s *swarm) isNewcomer() bool {
	mayHavePieces := s.config.Header.Version > 1 && s.store.MayReuseFiles()
	return s.config.UsesEntrySwaps && s.picker.HeldOrSkipped().Count() == 0 && !s.newcomer.isSeedRefused && !mayHavePieces
}

// mayBarter returns the value of demand.Progress.MayBarter.
func (s *swarm) mayBarter(now time.Time) bool {
	s.newcomer.start = cmp.Or(s.newcomer.start, now.Add(entry.ScheduleTimeout))
	return s.isNewcomer() && now.Sub(s.newcomer.start) < entry.FallbackDelay
}

// ScheduleBarter is the function for originclient.Config.OnSeedTime. Only the first call counts.
func (d *Download) ScheduleBarter(delay time.Duration) {
	d.applyEvent(func() {
		if n := &d.swarm.newcomer; !n.isScheduled {
			n.start, n.isScheduled = time.Now().Add(delay), true
		}
	})
	d.config.Engine.Wake()
}

// awaitsBarter reports whether the member is a newcomer before its start, which has no use for a partner.
func (s *swarm) awaitsBarter(now time.Time) bool {
	return s.isNewcomer() && (s.newcomer.start.IsZero() || now.Before(s.newcomer.start))
}

func (s *swarm) seeksBarter(now time.Time) bool {
	return s.isNewcomer() && !s.awaitsBarter(now) && s.newcomer.barter == nil
}

// countDials lets a newcomer replace its partners like a member with a piece, until two of them barter.
func (s *swarm) countDials(now time.Time) int {
	if s.awaitsBarter(now) {
		return 0
	}
	if s.seeksBarter(now) {
		return s.partnerSet.CountDials(now, 1)
	}
	return s.partnerSet.CountDials(now, s.picker.HeldOrSkipped().Count())
}

func (s *swarm) proposeBarter(now time.Time) {
	isEmpty := s.picker.MissingCount() == s.picker.Held().Len()
	if !s.seeksBarter(now) || !isEmpty || !s.isTrading() || now.Before(s.newcomer.planTime) {
		return
	}
	s.newcomer.planTime = now.Add(planInterval)
	candidates := slices.DeleteFunc(slices.Clone(s.partners), func(p *partner) bool {
		return p.holdings == nil || !p.stats.IsNewPair || p.leg != nil || now.Before(p.proposalTime)
	})
	holdings := make([]*bitmap.Bitmap, len(candidates))
	for index, p := range candidates {
		holdings[index] = p.holdings.Pieces()
	}
	plan, ok := entry.ChoosePlan(&s.config.Header, holdings, s.config.Random)
	if !ok {
		return
	}
	b := &barter{collections: [2]*collection{s.newCollection(plan.Pieces[0]), s.newCollection(plan.Pieces[1])}}
	for side, piece := range plan.Pieces {
		p, fragmentCount := candidates[plan.Partners[side]], s.config.Header.CountFragments(piece)
		s.picker.Reserve(piece)
		b.partners[side], p.leg = p, &leg{
			taken: b.collections[side], given: b.collections[1-side], fragmentCount: fragmentCount, takenOffset: side, start: now,
		}
		p.announceBarter(barterProposed, plan.Pieces[1-side])
	}
	s.newcomer.barter = b
}

func (s *swarm) endBarter() {
	b := s.newcomer.barter
	for side, p := range b.partners {
		if p.leg != nil && p.leg.given != nil {
			p.endLeg()
			p.proposalTime = time.Time{} // It is not the cause.
		}
		s.releaseCollection(b.collections[side])
	}
	s.newcomer.barter = nil
}

// requestSeed asks for the seed once both partners have reserved their pieces.
func (s *swarm) requestSeed(b *barter) {
	if b.isSeedRequested || !b.partners[0].leg.isAccepted || !b.partners[1].leg.isAccepted {
		return
	}
	request := originclient.SeedRequest{Piece: b.collections[1].piece, Finish: func(seed *wire.Seed) error { return s.applySeed(b, seed) }}
	select {
	case s.seedRequests <- request:
		b.isSeedRequested = true
	default: // The client still has an earlier one.
	}
}

// applySeed is called outside the engine.
func (s *swarm) applySeed(b *barter, seed *wire.Seed) (err error) {
	c := b.collections[1]
	if len(seed.Data) > 0 {
		if err = c.verifyFragment(merkle.Fragment{Proof: seed.Proof, Data: seed.Data}); err == nil {
			s.config.Trace.Record(trace.Event{
				Kind: trace.PieceGranted, Content: s.config.Header.ContentID(), Piece: uint64(wire.NewFragmentID(c.piece, 0)), Length: merkle.FragmentSize,
			})
			return c.holdFragment()
		}
		err = fmt.Errorf("%w: seed of piece %d: %w", wire.ErrMalformed, c.piece, err)
	}
	s.applyEvent(func() {
		s.newcomer.isSeedRefused, s.newcomer.planTime = seed.IsRefused, time.Now().Add(entry.RetryDelay)
		if s.newcomer.barter == b {
			s.endBarter()
		}
	})
	s.notifyStatusChange()
	return err
}

// SeedRequests returns the channel for originclient.Config.
func (d *Download) SeedRequests() <-chan originclient.SeedRequest { return d.seedRequests }
