package swap

import "pollen/internal/protocol/wire"

// A request for a delta transfer lasts for one session. No ledger records it, so a resumed transfer has all of its blocks.

// RequestDelta asks for a delta transfer in the request that this side has just made.
func (s *Session) RequestDelta() {
	if request, isRequest := s.uncommitted[len(s.uncommitted)-1].(*wire.Request); isRequest {
		request.IsDelta = true
	}
}

// IsDeltaRequested reports whether the partner has asked for a delta transfer in the swap that NextBlock names.
func (s *Session) IsDeltaRequested() bool { return s.deltaRequests[(s.sent+1)%MaxOpen] }

// MarkOffered starts the transfer that NextBlock names, since its wire.DeltaOffer can be all that the partner needs.
func (s *Session) MarkOffered() { s.started = max(s.started, s.sent+1) }
