package transport

import (
	"encoding/binary"
	"fmt"
	"io"
	"time"

	"golang.org/x/time/rate"

	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/wire"
	"pollen/internal/transport/uplink"
)

// No session's rate limit sees unknown frames, so Receive has its own.
const (
	unknownBytesPerSecond = 256 << 10
	// maxUnknownFrameBytes is also the burst.
	maxUnknownFrameBytes = 1 << 20
	// minUnknownFrameBytes is what a smaller frame counts as.
	minUnknownFrameBytes = 64
)

var errFrameMemory = fmt.Errorf("unfinished frames exceed %d bytes, and this member holds the most", largeFrameBytes)

// Receive returns the next message, and skips those that only a later release
// defines. A *wire.Block and the byte slices of any message are valid until the
// next call. Every error, a timeout too, is final.
func (c *Conn) Receive() (wire.Message, error) {
	c.receiveMutex.Lock()
	defer c.receiveMutex.Unlock()
	for !c.IsClosed() {
		message, err := c.readFrameLocked()
		switch message := message.(type) {
		case *wire.DialBack:
			err = c.startDialBackLocked(message)
		case *wire.UploadReceipt:
			c.applyUploadReceipt(message)
		case *wire.Unknown:
			err = c.throttleUnknownLocked(message)
		default:
			return message, c.translateError(err)
		}
		if err != nil {
			return nil, err
		}
	}
	return nil, c.closeCause
}

// ReleaseBuffer frees the memory that Receive keeps for the next message, after a large one that will not recur.
func (c *Conn) ReleaseBuffer() {
	c.receiveMutex.Lock()
	defer c.receiveMutex.Unlock()
	c.decoder.ReleaseBuffer()
	if tcp, ok := c.stream.(*tcpStream); ok {
		releaseInputBuffer(tcp.Conn)
	}
}

func (c *Conn) readFrameLocked() (wire.Message, error) {
	if err := c.reader.consumeFeedback(); err != nil {
		return nil, err
	}
	message, err := c.decoder.Decode(&c.reader)
	if err == nil && !c.isSession && c.isBetweenMembers() && !wire.IsPartOfPoll(message) {
		c.isSession = true
		c.endpoint.partnerWriteCount.Add(1)
	}
	if c.flow != nil && isBlock(message) {
		c.endpoint.pacer.EndDueWaits()
	} else if isBlock(message) {
		c.confirmUploadLocked()
	}
	return message, err
}

func (c *Conn) reserveFrameMemory(byteCount int) (release func()) {
	return c.endpoint.largeFrames.acquire(c.remote.Member, byteCount, func() { c.abortWithCause(errFrameMemory) })
}

func (c *Conn) startDialBackLocked(request *wire.DialBack) error {
	c.dialBackCount++
	if c.dialBackCount > maxDialBackCount || c.endpoint.config.Identity.Role() != identity.RoleCoordinator {
		return fmt.Errorf("%w: only a coordinator dials back, %d times per connection", wire.ErrMalformed, maxDialBackCount)
	}
	c.endpoint.startTask(func() { c.endpoint.dialBack(c.remoteAddress.Addr(), request) })
	return nil
}

// throttleUnknownLocked delays the next read while unknown frames exceed their rate.
func (c *Conn) throttleUnknownLocked(frame *wire.Unknown) error {
	if c.unknownBytes == nil {
		c.unknownBytes = rate.NewLimiter(unknownBytesPerSecond, maxUnknownFrameBytes)
	}
	reservation := c.unknownBytes.ReserveN(time.Now(), max(frame.FrameBytes, minUnknownFrameBytes))
	if !reservation.OK() {
		return fmt.Errorf("%w: unknown type %d has %d bytes, limit %d", wire.ErrMalformed, frame.FrameType, frame.FrameBytes, maxUnknownFrameBytes)
	}
	select {
	case <-time.After(reservation.Delay()):
	case <-c.done:
	}
	return nil
}

// frameReader reads a connection's frames and passes the delay feedback between them to
// the pacer.
type frameReader struct {
	conn *Conn
	// lookahead holds a feedback frame, or the first byte of the next frame.
	lookahead    [feedbackFrameBytes]byte
	hasLookahead bool
}

// consumeFeedback consumes the feedback before the next frame, if there is any.
func (r *frameReader) consumeFeedback() error {
	if !r.conn.isBetweenMembers() {
		return nil
	}
	if _, err := io.ReadFull(r.conn.stream, r.lookahead[:1]); err != nil {
		return err
	}
	r.hasLookahead = r.lookahead[0] != feedbackMarker
	if r.hasLookahead {
		return nil
	}
	if _, err := io.ReadFull(r.conn.stream, r.lookahead[1:]); err != nil {
		return err
	}
	if tcp, ok := r.conn.stream.(*tcpStream); ok {
		tcp.expectBytes(int(binary.BigEndian.Uint32(r.lookahead[writeLengthOffset:])))
	}
	if r.conn.isSession { // The end of a poll is no sign of a changed address, and checking that costs egress.
		r.conn.endpoint.partnerWriteCount.Add(1)
	}
	r.conn.flow.ReadFeedback((*[uplink.FeedbackBytes]byte)(r.lookahead[1:]))
	return nil
}

func (r *frameReader) Read(buffer []byte) (int, error) {
	if r.hasLookahead && len(buffer) > 0 {
		buffer[0], r.hasLookahead = r.lookahead[0], false
		return 1, nil
	}
	count, err := r.conn.stream.Read(buffer)
	if r.conn.flow != nil {
		r.conn.flow.ChargeReceived(count)
		r.conn.countReceived(count)
		r.waitForUploadLimit(count)
	}
	return count, err
}

// waitForUploadLimit slows an origin through the receive window. A partner sends no faster than it is sent to.
func (r *frameReader) waitForUploadLimit(receivedBytes int) {
	if r.conn.remote.Role != identity.RoleOrigin {
		return
	}
	if delay := r.conn.flow.ReserveAcknowledgements(receivedBytes); delay > 0 {
		select {
		case <-time.After(delay):
		case <-r.conn.done:
		}
	}
}
