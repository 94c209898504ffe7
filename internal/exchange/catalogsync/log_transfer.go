package catalogsync

import (
	"context"
	"fmt"
	"slices"
	"time"

	"pollen/internal/platform/wait"
	"pollen/internal/protocol/changelog"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/wire"
	"pollen/internal/transport"
)

// A transfer of the change log goes one way. The sender states its heads in a wire.LogOffer; the receiver
// answers with a wire.LogRequest; the sender sends the delta of each requested branch in wire.LogPart
// messages; and the receiver ends with a wire.LogReceipt. A receiver that dials opens with a wire.LogPull.

func encodeStamps(stamps []changelog.Stamp) (encoded []wire.LogStamp) {
	for _, stamp := range stamps {
		encoded = append(encoded, wire.LogStamp{Epoch: stamp.Position.Epoch, Index: stamp.Position.Index, ID: uint64(stamp.ID)})
	}
	return encoded
}

func decodeStamps(encoded []wire.LogStamp) (stamps []changelog.Stamp) {
	for _, stamp := range encoded {
		stamps = append(stamps, changelog.Stamp{Position: changelog.Position{Epoch: stamp.Epoch, Index: stamp.Index}, ID: changelog.ID(stamp.ID)})
	}
	return stamps
}

// closeWhenStalled closes conn once the other end has acknowledged no byte for timeout, unless stop is called first.
// A socket's buffer holds megabytes, which a slow uplink sends for longer than any fixed timeout.
func closeWhenStalled(conn *transport.Conn, timeout time.Duration) (stop func()) {
	const checkCount = 10
	return wait.StartTask(context.Background(), func(ctx context.Context) {
		formerByteCount := 0
		for stalledCount := 0; stalledCount < checkCount; stalledCount++ {
			if !wait.Sleep(ctx, timeout/checkCount) {
				return
			}
			byteCount := conn.CountUnacknowledged()
			if byteCount < formerByteCount {
				stalledCount = -1
			}
			formerByteCount = byteCount
		}
		conn.Close()
	})
}

// receiveMessage waits for a message of type M, up to timeout after the other end has got what conn has sent.
func receiveMessage[M wire.Message](conn *transport.Conn, timeout time.Duration) (expected M, err error) {
	defer closeWhenStalled(conn, timeout)()
	message, err := conn.Receive()
	if _, isRevocationNotice := message.(*wire.Document); isRevocationNotice { // The next exchange of catalogs accepts it.
		return expected, errKeyRefused
	}
	expected, isExpected := message.(M)
	if err == nil && !isExpected {
		err = fmt.Errorf("%w: received %T, expected %T", wire.ErrMalformed, message, expected)
	}
	return expected, err
}

// sendMessage gives up after pollTimeout without progress, so that a receiver that has stopped reading holds no delta in memory.
func sendMessage(conn *transport.Conn, message wire.Message) error {
	defer closeWhenStalled(conn, pollTimeout)()
	return conn.Send(message)
}

// IsLogTransfer reports whether first opens a connection for Replica.ServeLog.
func IsLogTransfer(first wire.Message) bool {
	switch first.(type) {
	case *wire.LogOffer, *wire.LogPull:
		return true
	default:
		return false
	}
}

// ServeLog is the listening side of the transfer that first opened. Members and feeds get no log, because it has the keys of the embargoes.
func (r *Replica) ServeLog(conn *transport.Conn, first wire.Message) error {
	if role := conn.Remote().Role; role != identity.RoleOrigin && role != identity.RoleCoordinator {
		return fmt.Errorf("%w: %T from role %v", wire.ErrMalformed, first, role)
	}
	if err := conn.SetReadDeadline(time.Time{}); err != nil { // That of first would limit the whole transfer.
		return err
	}
	offer, isOffer := first.(*wire.LogOffer)
	if !isOffer {
		return r.sendLog(conn, pollTimeout, nil)
	}
	for offer != nil {
		if err := r.receiveLog(conn, offer); err != nil {
			return err
		}
		offer, _ = receiveMessage[*wire.LogOffer](conn, pollTimeout) // Only a Pusher sends another. Any other sender closes.
	}
	return nil
}

// runTransfer calls transfer with a connection to server, unless that takes longer than dialTimeout.
func runTransfer(ctx context.Context, endpoint *transport.Endpoint, server Server, dialTimeout time.Duration, transfer func(*transport.Conn) error) error {
	dialContext, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	conn, err := endpoint.DialServer(dialContext, server.Address, server.Role)
	if err == nil {
		defer conn.Close()
		defer context.AfterFunc(ctx, func() { conn.Close() })()
		err = transfer(conn)
	}
	if err != nil {
		return fmt.Errorf("copy the change log with %v: %w", server, err)
	}
	return nil
}

// pullLog takes the branches of server that Log lacks.
func (r *Replica) pullLog(ctx context.Context, endpoint *transport.Endpoint, server Server, timeout time.Duration) error {
	return runTransfer(ctx, endpoint, server, timeout, func(conn *transport.Conn) error {
		if err := sendMessage(conn, &wire.LogPull{}); err != nil {
			return err
		}
		offer, err := receiveMessage[*wire.LogOffer](conn, timeout)
		if err != nil {
			return err
		}
		return r.receiveLog(conn, offer)
	})
}

// sendLog returns nil once the receiver has saved what it requested. timeout limits the wait for the request.
// onRequest, unless it is nil, gets that request before any entry is sent.
func (r *Replica) sendLog(conn *transport.Conn, timeout time.Duration, onRequest func(*wire.LogRequest)) error {
	branches, offer := r.Log.ListBranches(), &wire.LogOffer{IsMetered: len(r.LocalServers) > 0}
	for _, branch := range branches {
		offer.Heads = append(offer.Heads, encodeStamps([]changelog.Stamp{branch.Head().Stamp()})...)
	}
	if err := sendMessage(conn, offer); err != nil {
		return err
	}
	request, err := receiveMessage[*wire.LogRequest](conn, timeout)
	if err != nil {
		return err
	}
	if onRequest != nil {
		onRequest(request)
	}
	for index, branch := range branches {
		if !slices.Contains(request.Missing, offer.Heads[index]) {
			continue
		}
		delta, err := branch.EncodeDelta(decodeStamps(request.Heads))
		for err == nil && len(delta) > 0 {
			size := min(len(delta), wire.MaxLogPartSize)
			err = sendMessage(conn, &wire.LogPart{Data: delta[:size], IsLast: size == len(delta)})
			delta = delta[size:]
		}
		if err != nil {
			return err
		}
	}
	receipt, err := receiveMessage[*wire.LogReceipt](conn, pollTimeout)
	if err == nil && receipt.IsUnsaved {
		err = errUnsaved
	}
	return err
}

func (r *Replica) receiveLog(conn *transport.Conn, offer *wire.LogOffer) error {
	if len(offer.Heads) > changelog.MaxBranchCount {
		return fmt.Errorf("%w: offer of %d branches, more than the limit of %d", wire.ErrMalformed, len(offer.Heads), changelog.MaxBranchCount)
	}
	missing, release := r.reserveBranches(decodeStamps(offer.Heads), offer.IsMetered)
	defer release()
	if err := sendMessage(conn, &wire.LogRequest{Missing: encodeStamps(missing), Heads: r.ListLogHeads(), ReadsAmendmentDeltas: true}); err != nil {
		return err
	}
	for range missing {
		delta, err := receiveDelta(conn)
		r.acknowledgementBytes.Add(exchangeBytes + int64(len(delta))/acknowledgementDivisor)
		if err == nil {
			err = r.Log.AcceptDelta(delta)
		}
		if err != nil {
			return err
		}
	}
	if err := r.applyLog(); err != nil {
		return err
	}
	return sendMessage(conn, &wire.LogReceipt{IsUnsaved: r.SaveState() != nil})
}

// reserveBranches returns those of heads to request, which count as arriving until release is called.
func (r *Replica) reserveBranches(heads []changelog.Stamp, isMetered bool) (missing []changelog.Stamp, release func()) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	missing = slices.DeleteFunc(heads, func(head changelog.Stamp) bool {
		return r.Log.IncludesEntry(head) || isMetered && slices.Contains(r.arrivingHeads, head)
	})
	r.arrivingHeads = append(r.arrivingHeads, missing...)
	return missing, func() {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		for _, head := range missing {
			index := slices.Index(r.arrivingHeads, head)
			r.arrivingHeads = slices.Delete(r.arrivingHeads, index, index+1)
		}
	}
}

func receiveDelta(conn *transport.Conn) (delta []byte, err error) {
	for {
		part, err := receiveMessage[*wire.LogPart](conn, pollTimeout)
		if err != nil {
			return nil, err
		}
		if delta = append(delta, part.Data...); len(delta) > changelog.MaxDeltaSize {
			return nil, fmt.Errorf("%w: a delta has more than the limit of %d bytes", wire.ErrMalformed, changelog.MaxDeltaSize)
		}
		if part.IsLast {
			return delta, nil
		}
	}
}
