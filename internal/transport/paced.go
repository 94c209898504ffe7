package transport

import (
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/wire"
)

// MinLargeWriteBytes is the size of documents or a patch from which a server queues their write before it encodes them.
const MinLargeWriteBytes = 4 << 10

// PacedConn is a result of Meter.WrapTCP that also schedules large writes, links and the close.
type PacedConn interface {
	// StartLargeWrite blocks until a write of byteCount bytes may take its buffers, or until cancel is closed. finish ends a started one.
	StartLargeWrite(byteCount int, cancel <-chan struct{}) (finish func(), isStarted bool)
	// WaitToClose blocks until the segments that end the connection fit the budget.
	WaitToClose()
	// MarkServerLink keeps later writes from waiting behind those to all members.
	MarkServerLink()
	// MarkUrgentHandshake does the same only for the reply of the TLS handshake.
	MarkUrgentHandshake()
	// ReserveAcknowledgements is Conn.ReserveAcknowledgements.
	ReserveAcknowledgements(byteCount int) bool
}

// ReserveAcknowledgements keeps byteCount bytes of a server's total, in place of the former reserve of c, and reports whether those were left.
// It precedes a request for much input, which the kernel acknowledges whether or not the process runs.
func (c *Conn) ReserveAcknowledgements(byteCount int) bool {
	paced, isPaced := c.NetConn().(PacedConn)
	return !isPaced || paced.ReserveAcknowledgements(byteCount)
}

// markServerLink does nothing on a member's or an unmetered stream.
func (s *tcpStream) markServerLink() {
	if paced, isPaced := s.batcher.Conn.(PacedConn); isPaced {
		paced.MarkServerLink()
	}
}

func (s *tcpStream) markUrgentHandshake() {
	if paced, isPaced := s.batcher.Conn.(PacedConn); isPaced {
		paced.MarkUrgentHandshake()
	}
}

// startLargeWrite delays a server's messages to a member if they have large documents or a large patch. All members
// need those at once and share their data, so a write that waits here holds no buffer.
func (c *Conn) startLargeWrite(messages []wire.Message) (finish func(), isStarted bool) {
	paced, isPaced := c.NetConn().(PacedConn)
	if !isPaced || c.remote.Role != identity.RoleMember {
		return func() {}, true
	}
	var byteCount int
	for _, message := range messages {
		byteCount += wire.CountDocumentBytes(message)
		if patch, isPatch := message.(*wire.Patch); isPatch {
			byteCount += len(patch.Data)
		}
	}
	if byteCount < MinLargeWriteBytes {
		return func() {}, true
	}
	return paced.StartLargeWrite(byteCount, c.done)
}
