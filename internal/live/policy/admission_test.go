package policy

import (
	"math/rand/v2"
	"testing"
	"time"

	"pollen/internal/live"
	"pollen/internal/protocol/identity"
)

func TestPreRollAdmitsViewersAtTheRateOfTheirWholeCost(t *testing.T) {
	const viewerCount, budgetRate, duration = 50_000, 2e6, 8 * time.Second
	stream := live.Stream{Epoch: 1, Rate: 375_000, ChunkDuration: 4 * time.Second, Deadline: 12 * time.Second}
	seeder, admitted := NewSeeder(NewParameters(stream), rand.New(rand.NewPCG(1, 2))), map[identity.MemberID]bool{}
	seeder.SetBudget(budgetRate/stream.PieceCost(), 1)
	seeder.AddChunk(live.ChunkInfo{Sequence: 1, DataPieceCount: 92, PieceCount: 184, IsPadding: true, HasEntryPieces: true})
	for member := range identity.MemberID(viewerCount) {
		seeder.AddViewer(member + 1)
		seeder.SetDemand(member+1, Demand{Count: 1})
	}
	for now := time.Duration(0); now < duration; now += 10 * time.Millisecond {
		for assignment, ok := seeder.Next(now); ok; assignment, ok = seeder.Next(now) {
			admitted[assignment.Member] = true
		}
	}
	expected := preRollGrantShare * budgetRate * duration.Seconds() / (live.EstimatePieceCost(live.EntryPieceSize) + admissionControlBytes)
	if actual := float64(len(admitted)); actual < 0.9*expected || actual > 1.1*expected {
		t.Errorf("%.0f viewers got a piece, expected about %.0f", actual, expected)
	}
}
