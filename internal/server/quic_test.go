package server

import (
	"context"
	"crypto/tls"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quic-go/quic-go"
)

type countingPacketConn struct {
	net.PacketConn
	receivedCount atomic.Int64
}

func (c *countingPacketConn) ReadFrom(buffer []byte) (int, net.Addr, error) {
	size, source, err := c.PacketConn.ReadFrom(buffer)
	if err == nil {
		c.receivedCount.Add(1)
	}
	return size, source, err
}

// The limiter does not see QUIC's packets and retransmissions, so a server must send none.
func TestServerAnswersNoQUICHandshake(t *testing.T) {
	f := newFixture(t, 1)
	process, _ := f.startServe()
	f.waitForAnswers(process, 2)
	for _, address := range []string{f.first, f.directory.Catalog().Coordinators[0]} {
		socket, err := net.ListenPacket("udp", "127.0.0.1:0")
		f.checkError(err)
		target, err := net.ResolveUDPAddr("udp", address)
		f.checkError(err)
		client := &countingPacketConn{PacketConn: socket}
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		_, err = quic.Dial(ctx, client, target, &tls.Config{ServerName: "localhost", NextProtos: []string{"pollen"}}, nil)
		cancel()
		f.checkError(socket.Close())
		if actual := client.receivedCount.Load(); actual != 0 || err == nil {
			t.Errorf("%s: actual %d packets and error %v, expected none and a timeout", address, actual, err)
		}
	}
}
