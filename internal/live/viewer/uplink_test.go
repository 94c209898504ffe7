package viewer

import (
	"context"
	"testing"
	"time"

	"pollen/internal/coordinator/coordinatortest"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/identity/identitytest"
	"pollen/internal/protocol/wire"
	"pollen/internal/transport"
)

// startUplinkOrigin returns the address of an origin that calls endRound before it acknowledges a round with filler.
func (v *testViewer) startUplinkOrigin(endRound func()) string {
	origin := coordinatortest.Listen(v.t, identitytest.NewServer(v.t, v.authority, identity.RoleOrigin), "127.0.0.1:0")
	v.config.Catalog = func() *catalog.Catalog {
		return &catalog.Catalog{Origins: []catalog.Origin{{Address: origin.Address().String(), Share: 1}}}
	}
	serveRounds := func(conn *transport.Conn) {
		hasFiller := false
		for message, err := conn.Receive(); err == nil; message, err = conn.Receive() {
			if len(message.(*wire.LiveUplinkTest).Filler) > 0 {
				hasFiller = true
				continue
			}
			if hasFiller {
				endRound()
			}
			_ = conn.Send(&wire.LiveReceipt{}) // The viewer reports a missing one.
		}
	}
	go func() {
		for conn, err := origin.Accept(v.t.Context()); err == nil; conn, err = origin.Accept(v.t.Context()) {
			go serveRounds(conn)
		}
	}()
	return origin.Address().String()
}

func TestUplinkTestIncludesWhatTheStreamUploads(t *testing.T) {
	const streamBlockCount = 64 * firstRoundBlockCount
	v, streamConns := newTestViewer(t), make(chan *transport.Conn, 1)
	address := v.startUplinkOrigin(func() {
		conn := <-streamConns
		for range streamBlockCount {
			if err := conn.Send(&wire.LiveUplinkTest{Filler: make([]byte, wire.BlockSize)}); err != nil {
				t.Error(err)
			}
		}
		time.Sleep(minRoundDuration) // The first round is then the last.
	})
	conn, err := v.config.Endpoint.DialServer(t.Context(), address, identity.RoleOrigin)
	if err != nil {
		t.Fatal(err)
	}
	streamConns <- conn
	start := time.Now()
	actual, err := v.measureUplink(t.Context())
	if expected := streamBlockCount * wire.BlockSize / time.Since(start).Seconds(); actual < expected {
		t.Errorf("measured %.0f bytes/s with error %v, expected at least %.0f", actual, err, expected)
	}
}

func TestUplinkTestThatTimesOutStatesTheLimit(t *testing.T) {
	v := newTestViewer(t)
	ctx, expire := context.WithCancel(t.Context())
	v.config.Endpoint.Uplink().SetLimit(1e6)
	v.startUplinkOrigin(func() {
		expire()
		<-t.Context().Done()
	})
	if actual, err := v.measureUplink(ctx); err != nil || actual != v.config.Endpoint.Uplink().Rate() {
		t.Errorf("measured %.0f bytes/s with error %v, expected %.0f", actual, err, v.config.Endpoint.Uplink().Rate())
	}
}
