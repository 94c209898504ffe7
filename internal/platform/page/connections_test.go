package page

import (
	"errors"
	"io"
	"net"
	"net/http"
	"testing"
	"time"
)

func TestSilentSocketsAreEvictedAndBlockNoRequest(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	go func() {
		_ = Serve(t.Context(), listener, http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	}()
	sockets := make([]net.Conn, maxConnectionCount+1)
	evictionDeadline := time.Now().Add(readTimeout - time.Second)
	for index := range sockets {
		if sockets[index], err = net.Dial("tcp", listener.Addr().String()); err != nil {
			t.Fatal(err)
		}
		defer sockets[index].Close()
	}
	if err := sockets[0].SetReadDeadline(evictionDeadline); err != nil {
		t.Fatal(err)
	}
	if _, err := sockets[0].Read(make([]byte, 1)); !errors.Is(err, io.EOF) {
		t.Errorf("oldest socket: error = %v, expected EOF", err)
	}
	response, err := http.Get("http://" + listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	response.Body.Close()
}

func TestSilentSocketsEvictNoKeptResponse(t *testing.T) {
	limit := newConnectionLimit()
	playing, _ := net.Pipe()
	limit.updateOrder(playing, http.StateActive)
	release := KeepConnection(new(http.Request).WithContext(limit.deriveContext(t.Context(), playing)))
	connectSilently := func() (evicted net.Conn) {
		silent, _ := net.Pipe()
		return limit.updateOrder(silent, http.StateNew)
	}
	for index := range 2 * maxConnectionCount {
		if connectSilently() == playing {
			t.Fatalf("socket %d has evicted the kept connection", index)
		}
	}
	if release(); connectSilently() != playing {
		t.Error("the oldest connection stays after its release")
	}
}
