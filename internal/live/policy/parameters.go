package policy

import (
	"time"

	"pollen/internal/live"
)

// The types of this package take time as a time.Duration on any one clock that never steps.

// Parameters are the constants of the paced live policy for one stream.
// journal/live-pacing.md has the measurements behind them.
type Parameters struct {
	ChunkDuration time.Duration
	// Epoch and the number of Renditions give the rendition of each sequence number.
	Epoch      uint64
	Renditions []RenditionCost
	// EntryPieceWeight is the RenditionCost.PieceWeight of a piece of live.EntryPieceSize.
	EntryPieceWeight float64
	// AdmissionWeight is admissionControlBytes in the same unit.
	AdmissionWeight float64
	// SeedingRate, for all distinct pieces, and ViewerControlRate are in pieces of the base per second.
	SeedingRate, ViewerControlRate float64
	// Deadline, Ramp, RescueAge and RequestCutoff are ages of a chunk.
	Deadline time.Duration
	// Ramp is when the quota reaches the whole chunk. A viewer that finished
	// earlier would need nothing, so slower viewers could not trade with it. Zero
	// turns pacing off, for comparison only.
	Ramp time.Duration
	// RescueAge is when a viewer asks the origin for the pieces that it still lacks.
	RescueAge time.Duration
	// RequestCutoff is when a requested piece could no longer arrive in time.
	RequestCutoff time.Duration

	// OverdueTimeout is how long a requested piece counts against the quota, at
	// least, during the ramp. Afterwards another piece is requested instead.
	OverdueTimeout time.Duration
	// StarvationTimeout is how long a viewer under quota goes without a piece of a recent
	// chunk before it asks the origin for one.
	StarvationTimeout time.Duration
	// StallTimeout is how long a partner may owe a piece or an answer, at least.
	StallTimeout time.Duration
	// IdleTimeout replaces a partner that has delivered nothing.
	IdleTimeout time.Duration

	// RoundInterval is the least time between two batches of requests.
	RoundInterval time.Duration
	// RetryInterval is the pause in proposals to a partner that declined one.
	RetryInterval time.Duration
	// DialInterval is the least mean time between outbound connections, after a
	// burst of half of TargetPartnerCount.
	DialInterval time.Duration
	// DialSpread is the period after the pre-roll in which viewers raise their targets from entryPartnerShare. The
	// caller sets it from the size of the audience. One below ChunkDuration leaves the targets whole.
	DialSpread time.Duration
	// AnnounceInterval is the least time between announcements to one partner that
	// accompany no request.
	AnnounceInterval time.Duration

	TargetPartnerCount int
	MaxPartnerCount    int
	// A viewer proposes no swap while MaxPendingCount requested pieces are on their
	// way, or MaxBacklogCount of its own wait for the uplink.
	MaxPendingCount int
	MaxBacklogCount int
}

// admissionControlBytes is the servers' egress for a new viewer's introductions, signals and reports.
const admissionControlBytes = 2400

// RenditionCost describes one rendition.
type RenditionCost struct {
	// UploadRate is the uplink, in bytes per second, that it needs together with the base.
	UploadRate float64
	// PieceWeight is the egress for one piece, relative to a piece of the base.
	PieceWeight float64
}

// NewParameters scales the policy to stream. Its rounds and limits suit a viewer of the
// highest rendition, and its timeouts one of the base alone.
func NewParameters(stream live.Stream) Parameters {
	baseCount := stream.CountDataPieces(stream.NominalChunkSize())
	totalCount, costs := baseCount, []RenditionCost{{stream.RequiredUploadRate(), 1}}
	for rendition := 1; rendition < stream.RenditionCount(); rendition++ {
		higher := stream.SelectRendition(rendition)
		totalCount = baseCount + higher.CountDataPieces(higher.NominalChunkSize())
		costs = append(costs, RenditionCost{costs[0].UploadRate + higher.RequiredUploadRate(), higher.PieceCost() / stream.PieceCost()})
	}
	parameters, base := computeParameters(stream.ChunkDuration, stream.Deadline, totalCount), computeParameters(stream.ChunkDuration, stream.Deadline, baseCount)
	parameters.StarvationTimeout, parameters.IdleTimeout = base.StarvationTimeout, base.IdleTimeout
	parameters.Epoch, parameters.Renditions = stream.Epoch, costs
	parameters.EntryPieceWeight = live.EstimatePieceCost(live.EntryPieceSize) / stream.PieceCost()
	parameters.AdmissionWeight = admissionControlBytes / stream.PieceCost()
	parameters.SeedingRate, parameters.ViewerControlRate = stream.ComputeSeedingRate(stream.ListRates())/stream.PieceCost(), viewerControlRate/stream.PieceCost()
	return parameters
}

// findRendition returns the rendition of a chunk of the current epoch.
func (p *Parameters) findRendition(sequence uint64) int {
	return int((sequence - p.Epoch) % uint64(max(1, len(p.Renditions))))
}

// computeParameters scales the policy to a viewer that typically needs dataPieceCount
// pieces in each chunkDuration.
func computeParameters(chunkDuration, deadline time.Duration, dataPieceCount int) Parameters {
	// ramp exceeds chunkDuration, so pieces of chunk n+1 can be swapped for the last pieces of chunk n.
	ramp := chunkDuration + (deadline-chunkDuration)*9/16
	margin := deadline - ramp
	pieceInterval := chunkDuration / time.Duration(dataPieceCount)
	roundInterval := min(pieceInterval, margin/24)
	partnerCount := min(max(dataPieceCount/2, 10), 16)
	return Parameters{
		ChunkDuration:      chunkDuration,
		Deadline:           deadline,
		Ramp:               ramp,
		RescueAge:          ramp + margin*3/7,
		RequestCutoff:      deadline - margin/12,
		OverdueTimeout:     margin * 2 / 7,
		StarvationTimeout:  margin*3/7 + batchSize*pieceInterval,
		StallTimeout:       deadline / 3,
		IdleTimeout:        max(deadline/2, 16*pieceInterval*time.Duration(partnerCount)),
		RoundInterval:      roundInterval,
		RetryInterval:      5 * roundInterval,
		DialInterval:       8 * pieceInterval,
		AnnounceInterval:   min(12*pieceInterval, margin/2),
		TargetPartnerCount: partnerCount,
		MaxPartnerCount:    partnerCount * 3 / 2,
		MaxPendingCount:    max(dataPieceCount/4, 8),
		MaxBacklogCount:    min(max(dataPieceCount/20, batchSize), 8),
	}
}

const (
	// initialQuotaShare is the share of a chunk that may be held at age zero.
	initialQuotaShare = 0.05
	// answerSlackShare is how far beyond its quota a viewer answers proposals.
	answerSlackShare = 0.1
	// maxLagSlackShare is how much further it answers a partner that lags (journal/live-churn.md).
	maxLagSlackShare = 0.15
	// minQuota keeps the initial share useful for a chunk of few pieces.
	minQuota = 2
	// batchSize is the number of swaps that a viewer proposes to one partner at a
	// time. They share their messages and ledger syncs (journal/viewer-cost.md).
	batchSize = 3
)

// getSuccessorAge returns the age of a chunk at which a viewer should have a piece of the next.
func (p *Parameters) getSuccessorAge() time.Duration { return p.ChunkDuration * 5 / 4 }

// slowAge returns the age by which to pace a chunk that has no successor. If that is overdue,
// it stretches the rest of the ramp, because viewers that have finished cannot swap for the
// next chunk, and would each need a first piece from an origin.
func (p *Parameters) slowAge(age time.Duration) time.Duration {
	start, end := min(p.getSuccessorAge(), p.Ramp), (p.RescueAge+p.RequestCutoff)/2
	if age <= start {
		return age
	}
	return start + time.Duration(float64(age-start)*float64(p.Ramp-start)/float64(end-start))
}

// computeQuota returns how many pieces of a chunk a viewer may hold or have requested.
func (p *Parameters) computeQuota(dataPieceCount int, age time.Duration, isAnswering bool) int {
	if age >= p.Ramp {
		return dataPieceCount
	}
	share := initialQuotaShare + (1-initialQuotaShare)*float64(age)/float64(p.Ramp)
	quota := max(int(share*float64(dataPieceCount)), minQuota)
	if isAnswering {
		quota += max(int(answerSlackShare*float64(dataPieceCount)), batchSize)
	}
	return min(quota, dataPieceCount)
}
