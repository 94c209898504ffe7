package coordinator

import "pollen/internal/protocol/wire"

// quotaStepPercent is the smallest change of UploadQuota.Percent that is sent.
const quotaStepPercent = 5

// computeQuota returns the zero value unless the member is public and listed for a pack.
func (d *directory) computeQuota(session *session) wire.UploadQuota {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	listing := d.swarms.listings[session.member]
	matcher := d.swarms.matchers[swarmKey{content: listing.Pack}]
	if matcher == nil || listing.Contact.Route.Reachability != wire.Public {
		return wire.UploadQuota{}
	}
	return wire.UploadQuota{Content: listing.Pack, Percent: uint8(100 * matcher.ComputeQuotaShare(wire.Public))}
}

// pushQuota sends current if it differs enough from the last one sent. It
// cannot wait for a CandidateRequest: other members keep a public member's
// partner set full, so it may never send a second one.
func (s *session) pushQuota(current wire.UploadQuota) {
	change := max(current.Percent, s.quota.Percent) - min(current.Percent, s.quota.Percent)
	if (current.Content != s.quota.Content || change >= quotaStepPercent) && s.outbox.Enqueue(&current) {
		s.quota = current
	}
}
