package livesim

import (
	"time"

	"pollen/internal/live"
	"pollen/internal/live/policy"
	"pollen/internal/peer/swap"
	"pollen/internal/protocol/wire"
)

const (
	// Bytes on the sender's uplink, including its acknowledgements of what it receives.
	controlBytes   = 160
	handshakeBytes = 2000
	// handshakeRoundTrips covers the introduction, TCP and TLS.
	handshakeRoundTrips = 3
	ledgerSyncDuration  = 5 * time.Millisecond
)

// link is one end of a connection. It follows the rounds of trade.Engine. Every
// connection is between new peers, as nearly all are in a large swarm.
type link struct {
	// The fields that every round reads come first, to share a cache line.
	owner, target *viewer
	partner       *policy.Partner // nil unless new swaps are agreed
	swaps         *swap.Session   // nil while dialing

	lastProgressAt, retryAt, lastPieceStart time.Duration
	// isIdle is set while partner is not nil, no swap is open and no message of the
	// swap protocol has arrived. A round then need not read swaps.
	isIdle, isClosed bool

	remote      *link
	lastArrival time.Duration
	// balance is pieces given minus pieces received, counted apart from swaps.
	balance       int
	receivedCount uint64
}

// openSession returns false if the viewer refuses the partner.
func (l *link) openSession(isInbound bool) bool {
	l.partner = l.owner.picker.AddPartner(isInbound)
	if l.partner == nil {
		return false
	}
	var err error
	l.swaps, err = swap.Open(swap.Statement{}, swap.Statement{})
	checkProtocol(err)
	l.lastProgressAt = l.owner.now
	if isInbound {
		l.swaps.YieldFirstBlock()
	}
	return true
}

func (l *link) startDrain() {
	if l.partner != nil {
		l.partner.Remove()
		l.partner, l.isIdle = nil, false
	}
}

func (l *link) closeConnection() {
	l.startDrain()
	if l.swaps != nil {
		l.releasePieces(l.swaps.Outstanding())
	}
	if l.remote != nil {
		l.sendMessage(message{kind: kindClose}, controlBytes)
	}
	l.isClosed = true
}

func (l *link) releasePieces(swaps []swap.Swap) {
	for _, entry := range swaps {
		l.owner.picker.Release(live.DecodePieceID(entry.DownloadPiece))
	}
}

// sendMessage lets everything but a piece overtake the pieces of other connections, as the
// product's pacer does.
func (l *link) sendMessage(m message, byteCount float64) {
	v := l.owner
	departure := v.chargeUplink(byteCount)
	if m.kind != kindPiece {
		departure = v.now
	}
	l.lastArrival = max(l.lastArrival, departure+ledgerSyncDuration+v.member.Delay)
	m.target, m.link, m.arrival = l.target, l.remote, l.lastArrival
	v.postMessage(m)
}

func (l *link) handleMessage(m message) {
	switch m.kind {
	case kindAccept:
		l.remote = m.source
		if !l.openSession(false) {
			l.closeConnection()
		}
	case kindAnnouncement:
		if l.partner != nil {
			l.partner.ApplyAnnouncement(m.announcement)
		}
	case kindControl:
		l.isIdle = false
		checkProtocol(l.handleControl(m.control))
	case kindPiece:
		l.receivePiece()
	case kindDial, kindClose:
		l.remote = nil
		l.closeConnection()
	}
}

func (l *link) handleControl(control wire.Message) (err error) {
	switch control := control.(type) {
	case *wire.Request:
		_, _, err = l.swaps.HandleRequest(control)
	case *wire.Confirm:
		err = l.swaps.HandleConfirm(control)
		l.sendPieces()
	case *wire.Reject:
		var rejected []swap.Swap
		rejected, err = l.swaps.HandleReject(control)
		l.releasePieces(rejected)
		l.owner.rejectCount += len(rejected)
		l.retryAt = l.owner.now + l.owner.parameters.RetryInterval
	case *wire.Close:
		err = l.swaps.HandleClose(control)
		l.startDrain()
	}
	return err
}

func (l *link) receivePiece() {
	v := l.owner
	l.receivedCount++
	position, err := l.swaps.ExpectBlock(&wire.Block{Sequence: l.receivedCount})
	checkProtocol(err)
	pieceSize := v.getPieceSize(position.DownloadPiece)
	l.swaps.MarkReceived(pieceSize, true)
	l.balance--
	l.lastProgressAt = v.now
	v.pieceCount++
	v.outcome.PeerBytes += int64(pieceSize)
	v.storePiece(position.DownloadPiece)
	if v.isFreeRider() {
		l.closeConnection()
	}
}

func (l *link) runRound() {
	if !l.isClosed && l.hasEnded() {
		l.closeConnection()
	}
	if l.isClosed || l.swaps == nil {
		return
	}
	if l.partner != nil && l.partner.ShouldRetire() {
		l.startDrain()
	}
	if l.partner != nil {
		l.requestPieces()
		l.announceHoldings()
	}
	if !l.isIdle {
		l.flushSession()
	}
}

// flushSession sends the control messages and the pieces that the session allows.
func (l *link) flushSession() {
	l.swaps.RejectOffers()
	if l.partner == nil {
		l.swaps.QueueClose()
	}
	checkpoint, ok := l.swaps.TakeCheckpoint()
	if ok {
		for _, control := range l.swaps.CommitCheckpoint(checkpoint) {
			l.sendMessage(message{kind: kindControl, control: control}, controlBytes)
		}
	}
	l.sendPieces()
	l.isIdle = l.partner != nil && l.countOutstanding() == 0 && l.swaps.CountUnsent() == 0
}

func (l *link) countOutstanding() int {
	if l.isIdle {
		return 0
	}
	return len(l.swaps.Outstanding())
}

func (l *link) hasEnded() bool {
	v, timeout := l.owner, l.owner.picker.ComputeStallTimeout()
	isSettled := l.swaps != nil && l.countOutstanding() == 0
	if v.isFreeRider() {
		return v.now-l.lastProgressAt > freeRiderTimeout
	}
	if isSettled && l.partner != nil {
		l.lastProgressAt = v.now
	}
	if v.now-l.lastProgressAt > timeout {
		v.timeoutCount++
		return true
	}
	return isSettled && !l.isIdle && l.swaps.CloseReceived()
}

func (l *link) requestPieces() {
	for v := l.owner; l.isIdle || l.swaps.CanRequest(); {
		offer, isAnswering := l.getOffer()
		if isAnswering && !v.isFreeRider() && !v.picker.Holds(live.DecodePieceID(offer)) || !isAnswering && v.now < l.retryAt {
			return
		}
		piece, ok := l.partner.Pick(isAnswering, l.countOutstanding())
		if !ok {
			return
		}
		l.isIdle = false
		l.swaps.RequestPiece(swap.Swap{Content: wire.LiveContent, PieceSize: live.MaxPieceSize, DownloadPiece: live.EncodePieceID(piece)})
	}
}

func (l *link) getOffer() (wire.PieceID, bool) {
	if l.isIdle {
		return 0, false
	}
	return l.swaps.Offer()
}

func (l *link) announceHoldings() {
	v, announcement := l.owner, l.partner.Announce()
	if announcement == nil {
		return
	}
	if v.isFreeRider() {
		announcement = v.fullAnnouncement
	}
	v.announcementCount++
	l.sendMessage(message{kind: kindAnnouncement, announcement: announcement}, controlBytes)
}

func (l *link) sendPieces() {
	for v := l.owner; !v.isFreeRider(); {
		position, ok := l.swaps.NextBlock()
		if !ok {
			return
		}
		l.swaps.MarkSent(true)
		l.lastPieceStart = v.uplinkFreeAt
		l.balance++
		v.measurements.MaxPairImbalance = max(v.measurements.MaxPairImbalance, l.balance)
		l.sendMessage(message{kind: kindPiece}, live.EstimatePieceCost(v.getPieceSize(position.UploadPiece)))
	}
}

// checkProtocol panics on an error that only a fault in the model can cause.
func checkProtocol(err error) {
	if err != nil {
		panic("livesim: " + err.Error())
	}
}
