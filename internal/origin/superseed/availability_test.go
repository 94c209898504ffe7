package superseed

import (
	"slices"
	"testing"
	"time"
)

func TestRarePieceWaitsOnlyWhileItsRecipientPassesOnOthers(t *testing.T) {
	const recipient = 2
	tests := []struct {
		name                    string
		rareShare, density      float64
		hasLeft, isLossExpected bool
	}{
		{name: "not requested yet", rareShare: 0.25, density: 0.5},
		{name: "withheld", rareShare: 1, density: 0.5, isLossExpected: true},
		{name: "recipient has left", rareShare: 0.25, density: 0.5, hasLeft: true, isLossExpected: true},
		{name: "members are finishing", rareShare: 0.25, density: 0.8, isLossExpected: true},
	}
	for _, test := range tests {
		t.Run(test.name, func(t *testing.T) {
			f := newSeederFixture()
			f.addMembers(sampleSize, Demand{})
			f.deliverAll()
			assigned := slices.Collect(f.held[recipient].All())
			rarePieces := assigned[:int(test.rareShare*float64(len(assigned)))]
			if test.hasLeft {
				f.Remove(recipient)
			}
			f.now = f.now.Add(time.Minute)
			for _, member := range f.StartSample(f.now) {
				held := f.held[member].Clone()
				for piece := range fixturePieceCount {
					if !slices.Contains(rarePieces, piece) && f.random.Float64() < test.density {
						held.Set(piece)
					}
				}
				f.AddSampleReply(member, held)
			}
			expected := 0
			if test.isLossExpected {
				expected = len(rarePieces)
			}
			if actual := f.FinishSample(f.now); actual != expected || f.sample.isCurrent {
				t.Errorf("actual %d lost pieces with isCurrent %t, expected %d and a further sample", actual, f.sample.isCurrent, expected)
			}
		})
	}
}

func TestFirstSampleFindsThePiecesThatAnotherOriginHasNotSent(t *testing.T) {
	for _, test := range []struct {
		density                    float64
		unsentCount, expectedCount int
	}{{0.2, 100, 100}, {0.2, 0, 0}, {0.02, 0, 0}} {
		f := newSeederFixture(func(config *Config) { config.ShareEnd = 0.5 })
		f.addMembers(2*sampleSize, Demand{})
		f.deliverAll()
		for _, member := range f.StartSample(f.now) {
			held := f.held[member].Clone()
			for _, piece := range f.seedQueue.permutation[:fixturePieceCount-test.unsentCount] {
				if f.random.Float64() < test.density {
					held.Set(int(piece))
				}
			}
			f.AddSampleReply(member, held)
		}
		if actual := f.FinishSample(f.now); actual != test.expectedCount {
			t.Errorf("%+v: actual %d lost pieces", test, actual)
		}
	}
}

func TestPieceThatOnlyRescuedMembersHoldIsLost(t *testing.T) {
	for rescuedCount, expected := range map[int]int{rescueAllowance: 0, rescueAllowance + 1: 1} {
		f := newSeederFixture()
		f.addMembers(sampleSize, Demand{})
		f.deliverAll()
		for _, r := range f.present[:sampleSize/4] {
			r.rescuedCount = rescuedCount
			f.held[r.member].Set(0)
		}
		if _, actual := f.sendHoldings(1, 0.6); actual != expected {
			t.Errorf("rescuedCount %d: actual %d lost pieces, expected %d", rescuedCount, actual, expected)
		}
	}
}
