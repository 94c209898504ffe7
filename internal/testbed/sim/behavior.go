package sim

import (
	"math"

	"pollen/internal/protocol/bitmap"
	"pollen/internal/scenario"
)

const (
	// firstByte as a byte limit lets swaps be agreed, which reserves pieces, and then stops them.
	firstByte = 1
	// falseRateFactor multiplies the upload rate that a rate liar states.
	falseRateFactor = 100
	// A need liar claims to fall short by these parts of the pack, which earn it the most.
	falseAssistDivisor = 100
	falseUnevenDivisor = 5
)

// behaviorModel is the effect that a scenario.Behavior has on other nodes.
type behaviorModel struct {
	// byteLimit is how many valid bytes the member delivers on one connection.
	byteLimit float64
	// isDetected makes partners ban the member at byteLimit instead of waiting for a timeout.
	isDetected       bool
	rateFactor       float64
	claimsAllPieces  bool
	claimsStarvation bool
	claimsNeed       bool
	claimsLag        bool
	withholdsGrants  bool
	defectsAtHalf    bool
	// uploadsNothing refuses an origin's requests too.
	uploadsNothing bool
	// restartsOften keeps every process too young to count as starved.
	restartsOften bool
}

func describeBehavior(behavior scenario.Behavior, pieceSize float64) behaviorModel {
	model := behaviorModel{byteLimit: math.Inf(1), rateFactor: 1}
	switch behavior {
	case scenario.Honest, scenario.CounterLiar: // Partners go by their own records.
	case scenario.FreeRider:
		model.byteLimit = firstByte
	case scenario.Staller:
		model.byteLimit = pieceSize + firstByte
	case scenario.Corrupter:
		model.byteLimit, model.isDetected = pieceSize+firstByte, true
	case scenario.HoldingsLiar:
		model.byteLimit, model.claimsAllPieces = firstByte, true
	case scenario.Wiper:
		model.byteLimit, model.restartsOften = firstByte, true
	case scenario.LateDefector:
		model.defectsAtHalf = true
	case scenario.RateLiar:
		model.rateFactor = falseRateFactor
	case scenario.StarvationLiar:
		model.claimsStarvation = true
	case scenario.NeedLiar:
		model.claimsNeed = true
	case scenario.LagLiar:
		model.byteLimit, model.claimsStarvation, model.claimsLag = firstByte, true, true
	case scenario.Withholder:
		model.withholdsGrants = true
	}
	model.uploadsNothing = behavior.UploadsNothing()
	return model
}

// applyDefection turns a late defector that has swapped half of the pack into a free rider.
func (s *swarm) applyDefection(m *member) {
	if m.behavior.defectsAtHalf && m.swappedCount > s.pieceCount/2 {
		m.behavior = describeBehavior(scenario.FreeRider, s.pieceSize)
		s.dropAllPartners(m)
	}
}

// chooseAnnounced returns the bitmap that the partners of a starting member see.
func (model behaviorModel) chooseAnnounced(held *bitmap.Bitmap) *bitmap.Bitmap {
	switch {
	case model.claimsAllPieces:
		return bitmap.NewFull(held.Len())
	case model.withholdsGrants:
		return held.Clone()
	default:
		return held
	}
}
