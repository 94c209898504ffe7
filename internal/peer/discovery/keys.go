package discovery

import (
	"context"
	"time"

	"pollen/internal/protocol/wire"
)

// minKeyRequestInterval separates the requests around the time of a release.
const minKeyRequestInterval = 6 * time.Second

// ComputeKeyRequestInterval returns the mean time between two requests for the released keys. A release
// that is overdue has a negative timeUntilRelease.
func ComputeKeyRequestInterval(timeUntilRelease time.Duration) time.Duration {
	return min(max(timeUntilRelease.Abs()/2, minKeyRequestInterval), idleReportInterval)
}

// requestKeys asks the coordinator for the released keys while the member lacks one, until ctx is done. The
// coordinator also sends them unasked, but an idle member would not notice that it has stopped answering.
// The member's clock affects only when it asks.
func (s *Service) requestKeys(ctx context.Context) {
	for ctx.Err() == nil {
		changed, snapshot := s.documents.Changed(), s.documents.Snapshot()
		var due <-chan time.Time
		if release, isPending := snapshot.Catalog.FindNextRelease(s.config.Identity.Member(), snapshot.ReleasedKeys); isPending {
			interval := ComputeKeyRequestInterval(release.Sub(s.config.Host.WallTime()))
			due = time.After(interval/2 + s.config.Host.RandomDuration(interval))
		}
		select {
		case <-ctx.Done():
		case <-changed:
		case <-due:
			if current := s.getSession(); current != nil {
				current.sendRequest(&wire.Document{Kind: wire.KeysDocument})
			}
		}
	}
}
