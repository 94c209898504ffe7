package discovery

import (
	"context"
	"time"

	"pollen/internal/platform/wait"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/embargo"
	"pollen/internal/protocol/wire"
)

const (
	// minKeyRequestInterval separates the requests around the time of a release.
	minKeyRequestInterval = 6 * time.Second
	// At other times the answers, of about keyRequestBytes with their packets' headers, take at most
	// livenessBudgetShare of the budget, unless that would separate them by over idleReportInterval.
	minLivenessInterval = 30 * time.Second
	keyRequestBytes     = 165
	livenessBudgetShare = 0.001
)

// ReleasedKeys returns the keys that have arrived, which Config.OnReleasedKeys may not have received yet.
func (s *Service) ReleasedKeys() embargo.KeySet { return s.documents.Snapshot().ReleasedKeys }

// ComputeKeyRequestInterval returns the mean time between two requests for the released keys. A release
// that is overdue has a negative timeUntilRelease.
func ComputeKeyRequestInterval(timeUntilRelease time.Duration) time.Duration {
	return min(max(timeUntilRelease.Abs()/2, minKeyRequestInterval), idleReportInterval)
}

// computeLivenessInterval returns the mean time between two requests of a member that expects no release.
func computeLivenessInterval(current *catalog.Catalog) time.Duration {
	if current == nil || current.Budget == 0 {
		return idleReportInterval
	}
	seconds := float64(current.MemberCount) * keyRequestBytes / (livenessBudgetShare * float64(current.Budget))
	return max(minLivenessInterval, time.Duration(min(seconds, idleReportInterval.Seconds())*float64(time.Second)))
}

// requestKeys asks the coordinator for the released keys until ctx is done, most often around a release. The
// coordinator sends keys and catalogs unasked, but without a request that needs an answer, an idle member
// would not notice that it has stopped. The member's clock affects only when it asks.
func (s *Service) requestKeys(ctx context.Context) {
	defer wait.StartTask(ctx, s.pollMembers)()
	drawDelay := func(interval time.Duration) time.Duration { return interval/2 + s.config.Host.RandomDuration(interval) }
	for requested := time.Now(); ctx.Err() == nil; {
		changed, snapshot := s.documents.Changed(), s.documents.Snapshot()
		delay := drawDelay(computeLivenessInterval(snapshot.Catalog)) - time.Since(requested)
		if release, isPending := snapshot.Catalog.FindNextRelease(s.config.Identity.Member(), snapshot.ReleasedKeys); isPending {
			delay = min(delay, drawDelay(ComputeKeyRequestInterval(release.Sub(s.config.Host.WallTime()))))
		}
		select {
		case <-ctx.Done():
		case <-changed:
		case <-time.After(delay):
			if current := s.getSession(); current != nil {
				current.sendRequest(&wire.Document{Kind: wire.KeysDocument})
			}
			requested = time.Now()
		}
	}
}
