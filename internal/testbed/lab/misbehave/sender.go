package misbehave

import (
	"pollen/internal/protocol/wire"
	"pollen/internal/transport"
)

// Interceptor replaces an outgoing message, or drops it by returning nil. It may block
// until conn.Done() to delay it. It must not modify message.
type Interceptor func(conn *transport.Conn, message wire.Message) wire.Message

// WrapSender returns a Sender that passes each message of conn through i, and then to next.
func (i Interceptor) WrapSender(conn *transport.Conn, next transport.Sender) transport.Sender {
	return interceptingSender{conn, next, i}
}

type interceptingSender struct {
	conn      *transport.Conn
	next      transport.Sender
	intercept Interceptor
}

func (s interceptingSender) Send(messages ...wire.Message) error {
	if s.conn.IsClosed() {
		return s.next.Send() // It returns the cause.
	}
	var replacements []wire.Message
	for _, message := range messages {
		replacement := s.intercept(s.conn, message)
		if replacement != nil {
			replacements = append(replacements, replacement)
		}
	}
	return s.next.Send(replacements...)
}
