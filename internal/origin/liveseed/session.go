package liveseed

import (
	"time"

	"pollen/internal/live/policy"
	"pollen/internal/origin/budget"
	"pollen/internal/platform/outbox"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/wire"
	"pollen/internal/transport"
)

// maxQueueLength is exceeded only by a client that acknowledges or probes without
// reading. Its connection is closed.
const maxQueueLength = 2 * policy.MaxUnacknowledgedCount

// session is the connection of a viewer or of the feed.
type session struct {
	conn   *transport.Conn
	outbox *outbox.Queue[outgoing]
}

type outgoing struct {
	priority budget.Priority
	// build runs on the sending goroutine, so that hashing needs no lock.
	build func() (wire.Message, error)
}

// receiveMessages calls handle for first and every later message, until an error.
func (s *session) receiveMessages(first wire.Message, idleTimeout time.Duration, handle func(wire.Message) error) (err error) {
	for message := first; err == nil; message, err = s.conn.Receive() {
		if err := s.conn.SetReadDeadline(time.Now().Add(idleTimeout)); err != nil {
			return err
		}
		if err := handle(message); err != nil {
			return err
		}
	}
	return err
}

// enqueueControl lets the feed's messages precede those of members, because the feed uploads only as its pieces are acknowledged.
func (s *session) enqueueControl(message wire.Message) {
	priority := budget.Control
	if s.conn.Remote().Role == identity.RoleFeed {
		priority = budget.LiveSeeding
	}
	s.enqueueMessage(priority, func() (wire.Message, error) { return message, nil })
}

// enqueueMessage never blocks.
func (s *session) enqueueMessage(priority budget.Priority, build func() (wire.Message, error)) {
	if !s.outbox.Enqueue(outgoing{priority, build}) {
		_ = s.conn.Close() // This makes receiveMessages return.
	}
}

func (s *session) sendMessages(items ...outgoing) error {
	for _, item := range items {
		message, err := item.build()
		if err != nil {
			return err
		}
		budget.SetPriority(s.conn.NetConn(), item.priority)
		if err := s.conn.Send(message); err != nil {
			return err
		}
	}
	return nil
}
