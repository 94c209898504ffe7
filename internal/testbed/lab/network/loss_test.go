package network

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"pollen/internal/platform/units"
	"pollen/internal/scenario"
)

func TestLossRateAndBurstLength(t *testing.T) {
	const packetCount, tolerance = 2_000_000, 0.1
	for _, test := range []struct {
		loss, burst   float64
		interval      time.Duration
		expectedBurst float64
	}{
		{0.01, 0, time.Millisecond, 1 / 0.99},
		{0.01, 5, time.Millisecond, 5},
		{0.3, 0, time.Millisecond, 1 / 0.7},
		{0.3, 1, time.Millisecond, 1},
		{0.3, 20, time.Millisecond, 20},
		{0.01, 5, burstTimeout, 1 / 0.99},
	} {
		path, random := pathState{Impairment: scenario.Impairment{Loss: test.loss, LossBurst: test.burst}}, rand.New(rand.NewPCG(1, 2))
		var lostCount, burstCount float64
		for index := range packetCount {
			wasLost := path.wasLost
			if path.drawLoss(time.Duration(index)*test.interval, random) {
				lostCount++
				if !wasLost {
					burstCount++
				}
			}
		}
		loss, burst := lostCount/packetCount, lostCount/burstCount
		if math.Abs(loss/test.loss-1) > tolerance || math.Abs(burst/test.expectedBurst-1) > tolerance {
			t.Errorf("%+v: actual loss %.4f in bursts of %.2f", test, loss, burst)
		}
	}
}

func TestJitterIsBoundedAndKeepsOrder(t *testing.T) {
	const delay, jitter = 20 * time.Millisecond, 10 * time.Millisecond
	for _, interval := range []time.Duration{time.Millisecond, time.Second} {
		path, random := pathState{delay: delay, Impairment: scenario.Impairment{Jitter: units.Duration(jitter)}}, rand.New(rand.NewPCG(1, 2))
		var previous, highest time.Duration
		lowest := jitter
		for index := range 1000 {
			now := time.Duration(index) * interval
			due := path.drawDueTime(now, random)
			if due <= previous {
				t.Fatalf("packet %d is due at %v, and its predecessor at %v", index, due, previous)
			}
			previous, lowest, highest = due, min(lowest, due-now-delay), max(highest, due-now-delay)
		}
		if lowest < 0 || highest > jitter/2 || highest-lowest < jitter/3 {
			t.Errorf("interval %v: actual jitter from %v to %v, expected from 0 to %v", interval, lowest, highest, jitter/2)
		}
	}
}

func TestPathsCombineTheirTwoLinks(t *testing.T) {
	plan := expandPlan(t, "members=2", `network={round_trip="40ms", loss=0.01}`, `live={bitrate="1Mbit/s", duration="8s"}`,
		`broadcaster={round_trip="300ms", loss=0.005}`, `links=[{upload="1MB/s", share=0.5}, {upload="1MB/s", share=0.5, loss=0.05, loss_burst=3}]`)
	var byClass [2]scenario.Node
	for _, member := range plan.Members {
		byClass[member.Class] = member.Node()
	}
	origin, feed := scenario.Node{Role: scenario.RoleOrigin}, scenario.Node{Role: RoleFeed}
	for ends, expected := range map[[2]scenario.Node]pathState{
		{origin, byClass[0]}:     {delay: 20 * time.Millisecond, Impairment: scenario.Impairment{Loss: 0.01}},
		{byClass[0], byClass[1]}: {delay: 20 * time.Millisecond, Impairment: scenario.Impairment{Loss: 0.05, LossBurst: 3}},
		{origin, feed}:           {delay: 150 * time.Millisecond, Impairment: scenario.Impairment{Loss: 0.005}},
	} {
		for index, sender := range ends {
			if actual := *newPathModel(plan).newPathState(sender, ends[1-index], 0); actual != expected {
				t.Errorf("%v to %v: actual %+v, expected %+v", sender, ends[1-index], actual, expected)
			}
		}
	}
}
