package policy

import (
	"slices"
	"time"
)

const (
	// After a step down, the viewer tries the higher rendition again after this many chunk
	// durations. The wait doubles with each further step down.
	minRetryChunks, maxRetryChunks = 4, 64
	// A missed chunk adds failureWeight to failureScore, and a decoded one takes off 1.
	failureWeight   = 4
	maxFailureScore = 5
	// stableChunkCount decoded chunks of the highest rendition in a row reset the wait.
	stableChunkCount = 16
)

// renditionChoice is the rendition that a viewer trades beside the base. Failing at it
// costs no segment, so the viewer finds the best one by trying.
type renditionChoice struct {
	Subscription
	// uploadRate is the estimated uplink in bytes per second, or zero if unknown.
	uploadRate                 float64
	failureScore, successCount int
	changedAt                  time.Duration
	retryChunks                int
}

// Subscription states the chunks that a viewer takes, apart from those that it holds pieces of.
type Subscription struct {
	// FirstSequence is the lowest chunk of any rendition.
	FirstSequence uint64
	// Rendition is taken beside the base, from chunk RenditionStart on.
	Rendition      int
	RenditionStart uint64
}

func (s *Subscription) includes(sequence uint64, rendition int) bool {
	return sequence >= s.FirstSequence && (rendition == 0 || rendition == s.Rendition && sequence >= s.RenditionStart)
}

// SetUploadRate states the estimated uplink in bytes per second, or zero if it is unknown.
func (p *Picker) SetUploadRate(bytesPerSecond float64) { p.choice.uploadRate = bytesPerSecond }

// Rendition returns the highest rendition that the viewer trades.
func (p *Picker) Rendition() int { return p.choice.Rendition }

func (p *Picker) isWithinUploadRate(rendition int) bool {
	return p.choice.uploadRate == 0 || p.choice.uploadRate >= p.parameters.Renditions[rendition].UploadRate
}

func (p *Picker) chooseFirstRendition() {
	rendition := max(0, len(p.parameters.Renditions)-1)
	for rendition > 0 && !p.isWithinUploadRate(rendition) {
		rendition--
	}
	p.choice = renditionChoice{Subscription: Subscription{Rendition: rendition}, uploadRate: p.choice.uploadRate, changedAt: p.now}
}

// updateRendition judges each chunk of the chosen rendition once, and steps up or down.
func (p *Picker) updateRendition() {
	c := &p.choice
	for _, chunk := range p.chunks {
		switch {
		case chunk.Rendition == 0 || chunk.isJudged:
		case chunk.held.Count() >= chunk.DataPieceCount:
			chunk.isJudged, c.failureScore, c.successCount = true, max(0, c.failureScore-1), c.successCount+1
		case chunk.proposalQuota == 0:
			chunk.isJudged, c.failureScore, c.successCount = true, c.failureScore+failureWeight, 0
		}
	}
	if c.successCount >= stableChunkCount && c.Rendition == len(p.parameters.Renditions)-1 {
		c.retryChunks = 0
	}
	switch {
	case !p.IsActive():
		c.changedAt = p.now
	case c.Rendition > 0 && (c.failureScore > maxFailureScore || p.isUplinkSaturated() && p.isBaseBehind()):
		c.retryChunks = min(max(2*c.retryChunks, minRetryChunks), maxRetryChunks)
		p.switchRendition(c.Rendition - 1)
	case p.isStepUpDue():
		p.switchRendition(c.Rendition + 1)
	}
}

// isStepUpDue ignores the estimated uplink after the longest wait, because a viewer that
// kept to a low estimate would never correct it.
func (p *Picker) isStepUpDue() bool {
	c := &p.choice
	if c.Rendition+1 >= len(p.parameters.Renditions) || c.failureScore > 0 || p.isBaseBehind() {
		return false
	}
	waitChunks := max(c.retryChunks, minRetryChunks)
	if !p.isWithinUploadRate(c.Rendition + 1) {
		waitChunks = maxRetryChunks
	}
	return p.now-c.changedAt >= time.Duration(waitChunks)*p.parameters.ChunkDuration
}

// switchRendition takes effect with the next publication. A step down also abandons the
// unfinished chunks of the previous rendition, which would keep the uplink full.
func (p *Picker) switchRendition(rendition int) {
	c, newest := &p.choice, p.chunks[0]
	c.Rendition, c.RenditionStart = rendition, newest.Sequence+uint64(len(p.parameters.Renditions)-newest.Rendition)
	c.failureScore, c.successCount, c.changedAt, p.announcement = 0, 0, p.now, nil
	p.chunks = slices.DeleteFunc(p.chunks, func(chunk *chunkState) bool { return chunk.Rendition > rendition })
}

func (p *Picker) isUplinkSaturated() bool {
	return p.now-p.lastIdleUplinkAt > p.parameters.OverdueTimeout
}

// isBaseBehind reports whether a chunk of the base lags its quota by a quarter of its pieces.
func (p *Picker) isBaseBehind() bool {
	return slices.ContainsFunc(p.chunks, func(chunk *chunkState) bool { return chunk.Rendition == 0 && chunk.isBehind() })
}

func (c *chunkState) isBehind() bool {
	return c.proposalQuota-c.held.Count() > max(c.DataPieceCount/4, batchSize)
}

// lacksRenditionPartners reports whether the chosen rendition lags while few partners trade it.
func (p *Picker) lacksRenditionPartners() bool {
	if !slices.ContainsFunc(p.chunks, func(chunk *chunkState) bool { return chunk.Rendition > 0 && chunk.isBehind() }) {
		return false
	}
	count := 0
	for _, partner := range p.partners {
		if partner.sharesRendition() {
			count++
		}
	}
	return count < p.parameters.TargetPartnerCount/2
}

// sharesRendition is also true until the partner has stated its rendition.
func (l *Partner) sharesRendition() bool {
	return l.received == nil || l.received.Rendition == l.picker.choice.Rendition
}
