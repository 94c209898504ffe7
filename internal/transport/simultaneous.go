package transport

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"

	"pollen/internal/protocol/identity"
)

// When two members dial each other at once from their listening ports, the dials
// become one connection on which both send a ClientHello. The member with the
// higher number then continues as the server, and the other skips that ClientHello.
// Dialling again instead would find the address pair closing in both NATs.

var errSimultaneousOpen = errors.New("both ends sent a ClientHello")

// negotiateHandshake takes ownership of a stream dialled to member. If this end becomes
// the server of another call of Connect, it returns ErrAlreadyConnected and the connection comes out of Accept.
func (e *Endpoint) negotiateHandshake(ctx context.Context, stream *tcpStream, member identity.MemberID, tlsConfig *tls.Config) (*Conn, error) {
	filter := &helloFilter{Conn: &stream.batcher, shouldYield: e.config.Identity.Member() > member}
	stream.Conn = tls.Client(filter, padClientHello(ctx, tlsConfig))
	isServer := false
	// The retransmissions of a stalled handshake would block the address pair for minutes. It fails only on a closed socket.
	_ = stream.socket.SetLinger(0)
	defer func() { _ = stream.socket.SetLinger(-1) }()
	conn, err := e.authenticateTCP(ctx, stream, func(ctx context.Context) error {
		if err := stream.HandshakeContext(ctx); !errors.Is(err, errSimultaneousOpen) {
			return err
		}
		stream.Conn, isServer = tls.Server(filter, e.tlsConfig), true
		return stream.HandshakeContext(ctx)
	})
	if err == nil {
		conn.path.recordDial(ctx, remoteID{member: member})
	} else if errors.Is(err, context.DeadlineExceeded) {
		e.recordStall(remoteID{member: member}, stream.getKind())
	}
	if err != nil || !isServer {
		return conn, err
	}
	if err := conn.expectMember(member); err != nil {
		return nil, err
	}
	if conn.serverName == reverseDialName && tlsConfig.ServerName != reverseDialName {
		return conn, nil // The dial of Connect has met that of Answer.
	}
	e.startTask(func() { e.dispatchInbound(conn) }) // Connect must not wait for Accept.
	return nil, ErrAlreadyConnected
}

// helloFilter is the connection below a TLS client whose remote end may be a client too.
type helloFilter struct {
	net.Conn
	shouldYield bool
	input       io.Reader // nil until the first record has arrived
}

// Read skips a leading ClientHello. With shouldYield it instead fails once with
// errSimultaneousOpen and keeps the record for the next call.
func (f *helloFilter) Read(buffer []byte) (int, error) {
	if f.input != nil {
		return f.input.Read(buffer)
	}
	record, err := readRecord(f.Conn, maxRecordBytes)
	if err != nil {
		return 0, err
	}
	f.input = io.MultiReader(bytes.NewReader(record), f.Conn)
	if isClientHello(record) {
		if f.shouldYield {
			return 0, errSimultaneousOpen
		}
		f.input = f.Conn
	}
	return f.input.Read(buffer)
}

func isClientHello(record []byte) bool {
	return len(record) > recordHeaderBytes && record[0] == handshakeRecordType && record[recordHeaderBytes] == clientHelloType
}
