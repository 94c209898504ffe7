// Package match forwards to pollen/internal/protocol/match until its importers have moved.
package match

import "pollen/internal/protocol/match"

type (
	Config  = match.Config
	Matcher = match.Matcher
	Policy  = match.Policy
)

const (
	MatchByRate            = match.MatchByRate
	MatchRandomly          = match.MatchRandomly
	MaxProbeBytes          = match.MaxProbeBytes
	CandidateBatchSize     = match.CandidateBatchSize
	MaximumControlInterval = match.MaximumControlInterval
)

var (
	NewMatcher                  = match.NewMatcher
	ComputeProbeBytes           = match.ComputeProbeBytes
	ComputeReportInterval       = match.ComputeReportInterval
	ComputeCandidateLifetime    = match.ComputeCandidateLifetime
	ComputeIntroductionInterval = match.ComputeIntroductionInterval
)
