package liveseed

import (
	"sync"
	"time"

	"pollen/internal/live/policy"
	"pollen/internal/origin/budget"
	"pollen/internal/protocol/wire"
	"pollen/internal/transport"
)

// maxQueueLength is exceeded only by a client that acknowledges or probes without
// reading. Its connection is closed.
const maxQueueLength = 2 * policy.MaxUnacknowledgedCount

// session is one connection. It has a sending goroutine only while it has something
// to send, because most viewers receive a piece every few minutes.
type session struct {
	conn   *transport.Conn
	sender sync.WaitGroup

	mutex    sync.Mutex
	queue    []outgoing // the first is being sent
	isClosed bool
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

func (s *session) enqueueControl(message wire.Message) {
	s.enqueueMessage(budget.Control, func() (wire.Message, error) { return message, nil })
}

// enqueueMessage never blocks.
func (s *session) enqueueMessage(priority budget.Priority, build func() (wire.Message, error)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isClosed || len(s.queue) >= maxQueueLength {
		s.closeConnection()
		return
	}
	if s.queue = append(s.queue, outgoing{priority, build}); len(s.queue) == 1 {
		s.sender.Go(func() { s.sendQueue(outgoing{priority, build}) })
	}
}

func (s *session) sendQueue(next outgoing) {
	for ok := true; ok; next, ok = s.advanceQueue() {
		message, err := next.build()
		if err == nil {
			budget.SetPriority(s.conn.NetConn(), next.priority)
			err = s.conn.Send(message)
		}
		if err != nil {
			s.closeConnection()
			return
		}
	}
}

func (s *session) advanceQueue() (outgoing, bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.queue = s.queue[1:]; len(s.queue) == 0 {
		s.queue = nil
		return outgoing{}, false
	}
	return s.queue[0], true
}

// closeConnection makes receiveMessages return. It does not block.
func (s *session) closeConnection() { _ = s.conn.Close() }

// stopSender waits for the sending goroutine.
func (s *session) stopSender() {
	s.mutex.Lock()
	s.isClosed = true
	s.mutex.Unlock()
	s.closeConnection()
	s.sender.Wait()
}
