package coordinator

import "pollen/internal/protocol/wire"

// The smallest changes of an UploadQuota that are sent.
const quotaStepPercent, minProgressStep = 5, wire.FullProgress / 100

// computeQuota returns the zero value unless the member is public and listed for a pack.
func (d *directory) computeQuota(session *session) wire.UploadQuota {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	listing := d.swarms.listings[session.member]
	matcher := d.swarms.matchers[swarmKey{content: listing.Pack}]
	if matcher == nil || listing.Contact.Route.Reachability != wire.Public {
		return wire.UploadQuota{}
	}
	quota := wire.UploadQuota{Content: listing.Pack, Percent: uint8(100 * matcher.ComputeQuotaShare(wire.Public))}
	if quota.Percent > 0 {
		quota.MinProgress = uint16(matcher.ComputeMinProgress())
	}
	return quota
}

// pushQuota sends current if it differs enough from the last one sent. It
// cannot wait for a CandidateRequest: other members keep a public member's
// partner set full, so it may never send a second one.
func (s *session) pushQuota(current wire.UploadQuota) {
	change := max(current.Percent, s.quota.Percent) - min(current.Percent, s.quota.Percent)
	progressChange := max(current.MinProgress, s.quota.MinProgress) - min(current.MinProgress, s.quota.MinProgress)
	hasChanged := current.Content != s.quota.Content || change >= quotaStepPercent || progressChange >= minProgressStep
	if hasChanged && s.outbox.Enqueue(&current) {
		s.quota = current
	}
}
