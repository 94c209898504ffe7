package discovery

import (
	"context"
	"time"

	"pollen/internal/exchange/catalogsync"
	"pollen/internal/platform/wait"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/embargo"
	"pollen/internal/protocol/match"
	"pollen/internal/protocol/wire"
)

const (
	// The answers to requests, of about keyRequestBytes with their packets' headers, take at most livenessBudgetShare of the budget,
	// and releaseBudgetShare around a release, unless that would separate them by over match.IdleReportInterval.
	keyRequestBytes       = 165
	livenessBudgetShare   = 0.001
	minLivenessInterval   = 30 * time.Second
	releaseBudgetShare    = 0.2
	minKeyRequestInterval = 6 * time.Second
)

// ReleasedKeys returns the keys that have arrived, which Config.OnReleasedKeys may not have received yet.
func (s *Service) ReleasedKeys() embargo.KeySet { return s.documents.Snapshot().ReleasedKeys }

// computeRequestInterval returns the mean time between two requests of each member that makes all of them take budgetShare.
func computeRequestInterval(current *catalog.Catalog, budgetShare float64, minInterval time.Duration) time.Duration {
	return min(max(catalogsync.ComputePause(current, current.MemberCount*keyRequestBytes, budgetShare), minInterval), match.IdleReportInterval)
}

// computeLivenessInterval returns the mean time between two requests of a member that expects no release.
func computeLivenessInterval(current *catalog.Catalog) time.Duration {
	if current == nil || current.Budget == 0 {
		return match.IdleReportInterval
	}
	return computeRequestInterval(current, livenessBudgetShare, minLivenessInterval)
}

// ComputeKeyRequestInterval returns the mean time from a request for keys at requestTime to the next one.
// release is the time of the next key that the member lacks, or zero. current may be nil.
func ComputeKeyRequestInterval(current *catalog.Catalog, isSentinel bool, requestTime, release time.Time) time.Duration {
	interval := computeLivenessInterval(current)
	if isSentinel {
		interval = minLivenessInterval
	}
	if release.IsZero() || current == nil {
		return interval
	}
	return min(interval, max(release.Sub(requestTime).Abs()/2, computeRequestInterval(current, releaseBudgetShare, minKeyRequestInterval)))
}

// findScheduledRelease returns the time until the next one whose key the member lacks. It is negative if that is overdue.
func (s *Service) findScheduledRelease() (untilRelease time.Duration, isScheduled bool) {
	snapshot := s.documents.Snapshot()
	release, _ := snapshot.Catalog.FindNextRelease(s.config.Identity.Member(), snapshot.ReleasedKeys)
	return release.Sub(s.config.Host.WallTime()), !release.IsZero()
}

func (s *Service) setSentinel(isSentinel bool) (wasSentinel bool) {
	defer s.sentinelChanged.Notify()
	return s.isSentinel.Swap(isSentinel)
}

func (s *Service) drawDelay(meanDelay time.Duration) time.Duration {
	return meanDelay/2 + s.config.Host.RandomDuration(meanDelay)
}

// requestKeys asks the coordinator for the released keys until ctx is done, most often around a release. The
// coordinator sends keys and catalogs unasked, but without a request that needs an answer, an idle member
// would not notice that it has stopped. The member's clock affects only when it asks.
func (s *Service) requestKeys(ctx context.Context) {
	defer wait.StartTask(ctx, s.pollMembers)()
	// One draw serves until the next request. Another at each document would make a quarter of all members ask at once.
	random := s.config.Host.NewRandom()
	for requested, factor := time.Now(), 0.5+random.Float64(); ctx.Err() == nil; {
		changed, snapshot := s.documents.Changed(), s.documents.Snapshot()
		release, _ := snapshot.Catalog.FindNextRelease(s.config.Identity.Member(), snapshot.ReleasedKeys)
		elapsed := time.Since(requested)
		interval := ComputeKeyRequestInterval(snapshot.Catalog, s.isSentinel.Load(), s.config.Host.WallTime().Add(-elapsed), release)
		delay := time.Duration(factor*float64(interval)) - elapsed
		select {
		case <-ctx.Done():
		case <-changed:
		case <-s.sentinelChanged:
		case <-time.After(delay):
			if current := s.getSession(); current != nil {
				current.sendRequest(&wire.Document{Kind: wire.KeysDocument})
			}
			requested, factor = time.Now(), 0.5+random.Float64()
		}
	}
}
