package trade

import "pollen/internal/protocol/wire"

// TakeDeliveries returns what partners have delivered of content since the previous call. It omits
// the sessions in which this peer is a recipient, and any beyond wire.MaxDeliveryCount.
func (e *Engine) TakeDeliveries(content wire.ContentID) (deliveries []wire.Delivery) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	swarm := e.swarms[content]
	if swarm == nil {
		return nil
	}
	for _, s := range e.listOpenSessionsLocked() {
		if s.swarm == swarm {
			s.recordDeliveryLocked()
		}
	}
	deliveries, swarm.deliveries = swarm.deliveries, nil
	return deliveries
}

func (s *session) recordDeliveryLocked() {
	delivery := wire.Delivery{Partner: s.member, ByteCount: s.stats.ReceivedBytes - s.recordedBytes, IsUneven: s.isUneven && s.recordedBytes == 0}
	isRecipient := s.isUneven && s.stats.IsInbound
	if delivery.ByteCount > 0 && !isRecipient && len(s.swarm.deliveries) < wire.MaxDeliveryCount {
		s.swarm.deliveries, s.recordedBytes = append(s.swarm.deliveries, delivery), s.stats.ReceivedBytes
	}
}
