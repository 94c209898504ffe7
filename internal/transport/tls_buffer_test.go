package transport

import (
	"bytes"
	"crypto/rand"
	"crypto/tls"
	"io"
	"net"
	"testing"

	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/identity/identitytest"
)

// recordedConn passes everything that its peer has written to one Read, as a socket does.
type recordedConn struct {
	net.Conn
	written *bytes.Buffer // nil during the handshake
}

func (c *recordedConn) Read(buffer []byte) (int, error) {
	if c.written == nil {
		return c.Conn.Read(buffer)
	}
	return c.written.Read(buffer)
}

func (c *recordedConn) Write(data []byte) (int, error) {
	if c.written == nil {
		return c.Conn.Write(data)
	}
	return c.written.Write(data)
}

func TestReleasedTLSBufferKeepsItsUnreadBytes(t *testing.T) {
	t.Parallel()
	config := identitytest.NewServer(t, identitytest.NewAuthority(t), identity.RoleCoordinator).TLSConfig()
	left, right := net.Pipe()
	clientSocket, serverSocket := &recordedConn{Conn: left}, &recordedConn{Conn: right}
	client, server, clientErr := tls.Client(clientSocket, config), tls.Server(serverSocket, config), make(chan error)
	go func() { clientErr <- client.HandshakeContext(t.Context()) }()
	if err, otherErr := server.HandshakeContext(t.Context()), <-clientErr; err != nil || otherErr != nil {
		t.Fatal(err, otherErr)
	}
	clientSocket.written = new(bytes.Buffer)
	serverSocket.written = clientSocket.written
	expected := make([]byte, 100_000)
	rand.Read(expected)
	if _, err := client.Write(expected); err != nil {
		t.Fatal(err)
	}
	var actual bytes.Buffer
	for actual.Len() < len(expected) {
		if _, err := io.CopyN(&actual, server, 2500); err != nil {
			t.Fatal(err)
		}
		if !releaseInputBuffer(server) {
			t.Fatal("this release of Go has other fields in tls.Conn, so a coordinator keeps 16 KiB more for each probed member")
		}
	}
	if capacity := findField[bytes.Buffer](server, "rawInput").Cap(); !bytes.Equal(actual.Bytes(), expected) || capacity != 0 {
		t.Errorf("the bytes are equal: %t, and %d remain allocated; expected true and 0", bytes.Equal(actual.Bytes(), expected), capacity)
	}
}
