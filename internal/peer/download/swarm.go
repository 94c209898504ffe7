package download

import (
	"time"

	"pollen/internal/peer/trade"
	"pollen/internal/protocol/wire"
)

// maxInitialRound limits a round while nothing is known about the link, which may
// be a thousand times faster than assumed.
const maxInitialRound = 100 * time.Millisecond

// Terms implements trade.Swarm.
func (d *Download) Terms() trade.Terms {
	return trade.Terms{Content: wire.ContentID(d.config.Header.ContentID()), PieceSize: d.config.Header.PieceSize}
}

// ReadPiece implements trade.Storage.
func (d *Download) ReadPiece(piece wire.PieceID, buffer []byte) (proof, data []byte, err error) {
	return d.store.ReadPiece(piece.PackIndex(), buffer)
}

// VerifyProof implements trade.Storage.
func (d *Download) VerifyProof(piece wire.PieceID, proof []byte) (trade.BlockVerifier, error) {
	return d.config.Header.VerifyProof(piece.PackIndex(), proof)
}

// WritePiece implements trade.Storage.
func (d *Download) WritePiece(piece wire.PieceID, proof, data []byte) error {
	return d.store.WritePiece(piece.PackIndex(), proof, data)
}

// Plan implements trade.Policy.
func (d *Download) Plan(now time.Time) trade.Plan {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.raiseGuessedRate(now)
	job := d.describeJob()
	d.partnerSet.SetJob(job)
	d.updateQuota(now)
	d.backlogCount, d.backlogLimit, d.answerBacklogLimit = 0, job.BacklogLimit(), job.AnswerBacklogLimit()
	for p := range d.partners {
		p.updateRecord(now)
	}
	d.partnerSet.Rotate(now, d.config.Uplink.Utilization())
	if starved := d.isTrading() && d.partnerSet.IsStarved(now, d.picker.Held().Count()); starved != d.starved {
		d.starved = starved
		d.notifyStatusChange()
	}
	timers := d.partnerSet.Timers()
	d.store.SetCommitInterval(2 * timers.Round)
	plan := trade.Plan{
		RoundInterval:    timers.Round,
		PollInterval:     timers.Starvation / 4,
		RetryInterval:    timers.Starvation / 4,
		MaxRetryInterval: timers.Exhaustion,
		RedialInterval:   timers.Exhaustion,
		StallTimeout:     timers.Stall,
	}
	if d.config.Uplink.Rate() == 0 && d.guessedRate == 0 {
		plan.RoundInterval = min(plan.RoundInterval, maxInitialRound)
	}
	if d.isTrading() {
		plan.FreeSlots = d.partnerSet.CountDials(now, d.picker.Held().Count())
	} else {
		plan.PollInterval = timers.Stall
	}
	return plan
}

// AddPartner implements trade.Policy.
func (d *Download) AddPartner(now time.Time, candidate trade.Candidate) (trade.Partner, bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if !d.isTrading() || !d.partnerSet.HasRoom() {
		return nil, false
	}
	p := &partner{
		download: d, member: candidate.Member, record: d.partnerSet.Add(now),
		announcement: newSnapshot(d.picker.Held()),
		delivery:     newDeliveryMeter(now, d.config.Header.PieceSize, candidate.UploadRate),
	}
	d.partners[p] = struct{}{}
	return p, true
}

// Holds implements trade.Policy.
func (d *Download) Holds(piece wire.PieceID) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.picker.Held().Has(piece.PackIndex())
}

// Reserve implements trade.Policy.
func (d *Download) Reserve(piece wire.PieceID) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.picker.Reserve(piece.PackIndex())
}

// Release implements trade.Policy.
func (d *Download) Release(piece wire.PieceID) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.picker.Release(piece.PackIndex())
	d.config.OnHoldingsChange()
}
