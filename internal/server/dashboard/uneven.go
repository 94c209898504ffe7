package dashboard

import (
	"math"
	"sync"
	"time"

	"pollen/internal/operator/forecast"
	"pollen/internal/protocol/manifest"
	"pollen/internal/protocol/uneven"
	"pollen/internal/protocol/wire"
)

// gainCache keeps each pack's gain from uneven swaps for one of their rounds, since an estimate takes up to a second.
type gainCache struct {
	mutex   sync.Mutex
	entries map[uint32]gainEntry // by the key of the pack
}

type gainEntry struct {
	terms       gainTerms
	time        time.Time
	memberCount int64
}

// gainTerms are the operator's choices on which a gain depends.
type gainTerms struct {
	content  wire.ContentID
	deadline int64
	percent  int
}

// estimateGain returns how many more of futures finish with uneven swaps from now on.
func (c *gainCache) estimateGain(e *estimator, futures []forecast.PendingMember) int64 {
	job := e.job
	if len(futures) == 0 || !e.now.Before(job.Deadline) || job.FirstCopyEnd.After(job.Deadline) {
		return 0
	}
	progress := forecast.Progress{
		Header: manifest.Header{TotalSize: job.PackBytes, PieceSize: job.PieceSize, Published: job.Published, Deadline: job.Deadline},
		Now:    e.now, Day: e.day, MemberCount: e.memberCount, UnevenSwapsPercent: int(job.Catalog.DonorPercent), Pending: futures, Weight: e.weight,
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	entry, terms := c.entries[job.Pack.Key], gainTerms{job.Content, job.Deadline.Unix(), progress.UnevenSwapsPercent}
	if entry.terms != terms || e.now.Sub(entry.time).Abs() >= uneven.ComputeDeliveryInterval(&progress.Header) {
		entry = gainEntry{terms, e.now, int64(math.Round(progress.EstimateUnevenGain()))}
		if c.entries == nil {
			c.entries = map[uint32]gainEntry{}
		}
		c.entries[job.Pack.Key] = entry
	}
	return entry.memberCount
}
