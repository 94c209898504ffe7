package policy

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"pollen/internal/live"
	"pollen/internal/protocol/bitmap"
	"pollen/internal/protocol/identity"
)

const liveTestPieceCount = 100

func newLiveTestParameters() Parameters {
	return computeParameters(4*time.Second, 12*time.Second, liveTestPieceCount)
}

func newLiveTestChunk(sequence uint64) live.ChunkInfo {
	return live.ChunkInfo{Sequence: sequence, DataPieceCount: liveTestPieceCount, PieceCount: 2 * liveTestPieceCount, Published: time.Duration(sequence-1) * 4 * time.Second}
}

// newLiveTestPicker returns a picker that holds one piece of chunk 1.
func newLiveTestPicker() *Picker {
	picker := NewPicker(rand.New(rand.NewPCG(1, 1)))
	picker.Join(newLiveTestParameters(), 1)
	picker.MarkHeld(newLiveTestChunk(1), 0)
	return picker
}

func addFullLivePartner(picker *Picker, pieceCount int, sequences ...uint64) *Partner {
	partner, announcement := picker.AddPartner(false), &Announcement{}
	for _, sequence := range sequences {
		announcement.Holdings = append(announcement.Holdings, Holding{sequence, bitmap.NewFull(pieceCount)})
	}
	partner.ApplyAnnouncement(announcement)
	return partner
}

func TestExpiredChunkStaysOfferedToAPartnerThatWasToldOfIt(t *testing.T) {
	for age, isExpected := range map[time.Duration]bool{21 * time.Second: true, 24 * time.Second: false} {
		picker := newLiveTestPicker()
		picker.AddPartner(false).Announce()
		picker.Advance(age)
		if actual := picker.FindOldestOffered(); picker.OldestSequence() == 1 || (actual == 1) != isExpected {
			t.Errorf("at %v the oldest offered chunk is %d, expected the expired chunk 1: %t", age, actual, isExpected)
		}
	}
}

func TestLivePacingLimitsHoldingsByAge(t *testing.T) {
	picker := newLiveTestPicker()
	picker.chunks[0].IsLast = true // It awaits no successor.
	checkPacing(t, picker, 15, 62, 100)
}

func TestChunkWithoutASuccessorIsFinishedLater(t *testing.T) {
	picker := newLiveTestPicker()
	checkPacing(t, picker, 15, 62, 94)
	picker.Advance(11 * time.Second)
	if demand, _ := picker.PollDemand(); demand.Sequence != 1 || demand.Count != 6 {
		t.Errorf("demand %+v, expected the last 6 pieces of chunk 1", demand)
	}
}

// checkPacing checks the holdings of chunk 1 at each half of the ramp.
func checkPacing(t *testing.T, picker *Picker, expectedCounts ...int) {
	t.Helper()
	heldCount := 1
	partner := addFullLivePartner(picker, 2*liveTestPieceCount, 1)
	for step, expected := range expectedCounts {
		picker.Advance(time.Duration(step) * picker.parameters.Ramp / 2)
		if _, ok := partner.Pick(false, 0); ok {
			t.Error("proposed to a partner that needs nothing")
		}
		for piece, ok := partner.Pick(true, 0); ok; piece, ok = partner.Pick(true, 0) {
			if picker.Holds(piece) {
				t.Fatalf("picked %v, which is held", piece)
			}
			picker.MarkHeld(newLiveTestChunk(1), piece.Index)
			picker.SetBacklog(0)
			heldCount++
		}
		if heldCount != expected {
			t.Errorf("at %v: %d pieces held, expected %d", picker.now, heldCount, expected)
		}
	}
}

func TestLiveProposalsWaitForAWholeBatch(t *testing.T) {
	// The quota is 5 at age zero, and the partner needs any piece of chunk 2.
	for heldCount, expectedCount := range map[int]int{2: batchSize, 3: 0} {
		picker := newLiveTestPicker()
		for index := range heldCount {
			picker.MarkHeld(newLiveTestChunk(1), index)
			picker.MarkHeld(newLiveTestChunk(2), index)
		}
		partner, proposalCount := addFullLivePartner(picker, 2*liveTestPieceCount, 1), 0
		partner.recordDelivery()
		for _, ok := partner.Pick(false, 0); ok; _, ok = partner.Pick(false, proposalCount) {
			proposalCount++
		}
		if proposalCount != expectedCount {
			t.Errorf("%d pieces held: %d proposals, expected %d", heldCount, proposalCount, expectedCount)
		}
	}
}

func TestLiveHoldingsAreAnnouncedOnlyToAPartnerWithFewer(t *testing.T) {
	picker := newLiveTestPicker()
	empty, full := addFullLivePartner(picker, 0), addFullLivePartner(picker, 2*liveTestPieceCount, 1)
	if empty.Announce() == nil || full.Announce() == nil {
		t.Fatal("a new partner got no announcement")
	}
	picker.MarkHeld(newLiveTestChunk(1), 1)
	picker.Advance(picker.parameters.AnnounceInterval)
	if toEmpty, toFull := empty.Announce(), full.Announce(); toEmpty == nil || toFull != nil {
		t.Errorf("announced %v to the empty partner and %v to the full one, expected only the first", toEmpty, toFull)
	}
}

func TestLiveViewerDialsItsSecondHalfOfPartnersOneAtATime(t *testing.T) {
	picker := newLiveTestPicker()
	var actual []int
	for range 10 {
		for picker.CountFreeSlots() > 0 {
			picker.AddPartner(false)
		}
		actual = append(actual, picker.PartnerCount())
		picker.Advance(picker.now + picker.parameters.DialInterval)
	}
	if expected := []int{8, 9, 10, 11, 12, 13, 14, 15, 16, 16}; !slices.Equal(actual, expected) {
		t.Errorf("partner counts %v, expected %v", actual, expected)
	}
}

func TestLiveOverduePieceIsRequestedElsewhereThenFromTheOrigin(t *testing.T) {
	picker := newLiveTestPicker()
	picker.Advance(picker.parameters.Ramp)
	for index := range liveTestPieceCount - 1 {
		picker.MarkHeld(newLiveTestChunk(1), index)
	}
	stalled, other := addFullLivePartner(picker, 2*liveTestPieceCount, 1), addFullLivePartner(picker, 2*liveTestPieceCount, 1)
	stalled.Pick(true, 0)
	if _, ok := other.Pick(true, 0); ok {
		t.Error("requested more than k pieces while none was overdue")
	}
	picker.Advance(picker.now + picker.parameters.OverdueTimeout)
	if _, ok := other.Pick(true, 0); !ok {
		t.Error("did not replace the overdue piece")
	}
	picker.Advance(picker.parameters.RequestCutoff - 1)
	if demand, _ := picker.PollDemand(); demand.Count != 1 || demand.Sequence != 1 {
		t.Errorf("demand %+v, expected one piece of chunk 1", demand)
	}
}

func TestLiveFalseAnnouncementLeavesNoReservation(t *testing.T) {
	picker := newLiveTestPicker()
	dishonest := addFullLivePartner(picker, 1024, 2)
	var pieces []live.Piece
	for piece, ok := dishonest.Pick(true, 0); ok; piece, ok = dishonest.Pick(true, 0) {
		pieces = append(pieces, piece)
	}
	picker.MarkHeld(newLiveTestChunk(2), 0)
	for _, piece := range pieces {
		picker.Release(piece)
	}
	if _, ok := dishonest.Pick(true, 0); ok || len(pieces) == 0 || picker.pendingCount != 0 || picker.findChunk(2).countExpected() != 1 {
		t.Errorf("after releasing %v: picks again: %v, pending: %d", pieces, ok, picker.pendingCount)
	}
}

func TestLiveLatencyThrottlesThePack(t *testing.T) {
	picker, throttle := newLiveTestPicker(), PackThrottle{}
	runStep := func(latency time.Duration) float64 {
		throttle.blockCount, picker.latency = 50, latency
		picker.Advance(picker.now + 500*time.Millisecond)
		return throttle.UpdateLimit(picker)
	}
	actual := []float64{runStep(0), runStep(time.Second), runStep(100 * time.Millisecond)}
	picker.Advance(time.Minute)
	actual = append(actual, runStep(time.Second))
	if !slices.Equal(actual, []float64{math.MaxFloat64, 75, 78.75, math.MaxFloat64}) {
		t.Errorf("limits %v, expected none, 75, 78.75, and none after the stream", actual)
	}
}

// runLiveSeeder runs five chunks with prompt receipts. setDemands runs every 10 ms.
func runLiveSeeder(viewerCount int, copies float64, setDemands func(*Seeder, live.ChunkInfo)) (seeds map[live.Piece]int, grants map[identity.MemberID]int) {
	seeder := NewSeeder(newLiveTestParameters(), rand.New(rand.NewPCG(1, 1)))
	seeder.SetBudget(copies*liveTestPieceCount/4, 1)
	for member := range identity.MemberID(viewerCount) {
		seeder.AddViewer(member)
	}
	seeds, grants = map[live.Piece]int{}, map[identity.MemberID]int{}
	for sequence := range uint64(5) {
		chunk := newLiveTestChunk(sequence + 1)
		seeder.AddChunk(chunk)
		for now := chunk.Published; now < chunk.Published+4*time.Second; now += 10 * time.Millisecond {
			setDemands(seeder, chunk)
			for assignment, ok := seeder.Next(now); ok; assignment, ok = seeder.Next(now) {
				seeder.Acknowledge(now, assignment.Member)
				if assignment.IsGrant {
					grants[assignment.Member]++
				} else {
					seeds[assignment.Piece]++
				}
			}
		}
	}
	return seeds, grants
}

func TestLiveSeederSpendsOnlyWhatTheAudienceNeeds(t *testing.T) {
	for viewerCount, expectedCopies := range map[int]int{0: 0, 1: 1, 3: 2} {
		seeds, _ := runLiveSeeder(viewerCount, 50, func(*Seeder, live.ChunkInfo) {})
		if expected := 5 * expectedCopies * liveTestPieceCount; len(seeds) != expected {
			t.Errorf("%d viewers: %d distinct seeds, expected %d", viewerCount, len(seeds), expected)
		}
	}
}

func TestLiveExtraSeedsAreMarkedAndOmittedDuringABacklog(t *testing.T) {
	const viewerCount = 1000
	seeder, chunk := NewSeeder(newLiveTestParameters(), rand.New(rand.NewPCG(1, 1))), newLiveTestChunk(1)
	seeder.SetBudget(1e5, 1)
	for member := range identity.MemberID(viewerCount) {
		seeder.AddViewer(member)
	}
	seeder.AddChunk(chunk)
	countSeeds := func(assignPiece func(time.Duration) (Assignment, bool)) map[bool]int {
		countsByIsExtra := map[bool]int{}
		for assignment, ok := assignPiece(time.Second); ok; assignment, ok = assignPiece(time.Second) {
			countsByIsExtra[assignment.IsExtra]++
		}
		return countsByIsExtra
	}
	if counts := countSeeds(seeder.NextSeed); counts[false] != chunk.PieceCount || counts[true] != 0 {
		t.Errorf("NextSeed gave %d distinct and %d extra seeds, expected %d and 0", counts[false], counts[true], chunk.PieceCount)
	}
	if counts, expected := countSeeds(seeder.Next), extraSeedFactor*viewerCount/liveTestPieceCount; counts[false] != 0 || counts[true] != expected {
		t.Errorf("Next then gave %d distinct and %d extra seeds, expected 0 and %d", counts[false], counts[true], expected)
	}
}

func TestLiveChunkDelayedByAnOutageIsSeededAfterTheNewest(t *testing.T) {
	seeder := NewSeeder(newLiveTestParameters(), rand.New(rand.NewPCG(1, 1)))
	seeder.SetBudget(1e6, 1)
	seeder.AddChunk(newLiveTestChunk(1))
	seeder.AddChunk(newLiveTestChunk(2))
	seeder.AddViewer(1)
	const now = 8 * time.Second
	var sequences []uint64
	for assignment, ok := seeder.Next(now); ok; assignment, ok = seeder.Next(now) {
		seeder.Acknowledge(now, 1)
		sequences = append(sequences, assignment.Piece.Sequence)
	}
	if count, order := len(sequences), slices.Compact(sequences); count != 2*liveTestPieceCount || !slices.Equal(order, []uint64{2, 1}) {
		t.Errorf("%d seeds in chunk order %v, expected 200 in order [2 1]", count, order)
	}
}

func TestLiveGrantsNeverDisplaceSeeding(t *testing.T) {
	seeds, grants := runLiveSeeder(1000, 2.5, func(seeder *Seeder, _ live.ChunkInfo) {
		for member := range identity.MemberID(1000) {
			seeder.SetDemand(member, Demand{Count: 1})
		}
	})
	if len(seeds) < 995 || len(grants) < 200 || len(seeds)+len(grants) > 1250 {
		t.Errorf("%d distinct seeds and %d viewers granted, expected about 1000 and 250", len(seeds), len(grants))
	}
}

func TestLiveFalseDemandsShareTwoCopiesAndDelayNobody(t *testing.T) {
	const dishonestCount = 100
	_, grants := runLiveSeeder(200, 50, func(seeder *Seeder, chunk live.ChunkInfo) {
		for dishonest := range identity.MemberID(dishonestCount) {
			seeder.viewers[dishonest].grantedCount += liveTestPieceCount // beyond its allowance
			seeder.SetDemand(dishonest, Demand{Count: liveTestPieceCount / 2, Sequence: chunk.Sequence, Excluded: bitmap.New(2 * liveTestPieceCount)})
		}
		if honest := dishonestCount + identity.MemberID(chunk.Sequence); seeder.grants.sharedCount == 0 && seeder.viewers[honest].grantedCount == 0 {
			seeder.SetDemand(honest, Demand{Count: 1})
		}
	})
	counts := map[bool]int{}
	for member, count := range grants {
		counts[member < dishonestCount] += count
	}
	if counts[true] != 5*2*liveTestPieceCount || counts[false] != 5 {
		t.Errorf("dishonest viewers got %d pieces and honest viewers %d, expected 1000 and 5", counts[true], counts[false])
	}
}
