package superseed

// IsAwaited reports whether piece is part of the first copy, and has neither been delivered nor is on its way.
func (s *Seeder) IsAwaited(piece int) bool {
	return !s.seedQueue.delivered.Has(piece) && (s.seedQueue.unassigned.Has(piece) || s.seedQueue.suspended.Has(piece))
}
