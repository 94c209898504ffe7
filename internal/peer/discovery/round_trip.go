package discovery

import "time"

// GetRoundTrip returns the kernel's round-trip time to the coordinator before its handshake, or zero without that or a session.
// The duration of the handshake is no substitute, because it includes a wait for the budget.
func (s *Service) GetRoundTrip() time.Duration {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.session == nil || s.session.conn.InitialRoundTrip() == s.session.conn.HandshakeDuration() {
		return 0
	}
	return s.session.conn.InitialRoundTrip()
}
