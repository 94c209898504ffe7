package transport

import (
	"encoding/binary"
	"slices"

	"pollen/internal/platform/bufferpool"
	"pollen/internal/protocol/wire"
	"pollen/internal/transport/uplink"
)

const (
	// Between members every write starts with feedbackMarker, the pacer's delay feedback
	// and a length. No frame has the marker as its type.
	feedbackMarker     = 0
	feedbackFrameBytes = writeLengthOffset + 4
	writeLengthOffset  = 1 + uplink.FeedbackBytes
	// smallWriteBytes is the size up to which a write fits in one packet and,
	// unless it has a block, does not wait for the pacer.
	smallWriteBytes = 1200
)

// Sender is the sending side of a connection.
type Sender interface {
	Send(messages ...wire.Message) error
}

// streamSender is the Sender that writes to a Conn's stream.
type streamSender struct{ *Conn }

// Send writes messages in order and does not retain them. It blocks while the
// pacer, the budget or the socket has no room. The messages take one write,
// except that those before the first block do not wait for the pacer with it.
func (c streamSender) Send(messages ...wire.Message) (err error) {
	if c.IsClosed() {
		return c.closeCause
	}
	if c.admission.Load() == nil {
		if messages, err = c.sendPrefix(c, messages); err != nil {
			return err
		}
	}
	return c.sendBatch(messages)
}

// sendPrefix passes the messages before the first block to sender if that block
// has to wait, and returns the others.
func (c *Conn) sendPrefix(sender Sender, messages []wire.Message) (unsent []wire.Message, _ error) {
	blockIndex := slices.IndexFunc(messages, isBlock)
	if blockIndex <= 0 || c.flow == nil || !c.flow.IsBacklogged() {
		return messages, nil
	}
	return messages[blockIndex:], sender.Send(messages[:blockIndex]...)
}

// Admit makes the waits of a Send in advance, and returns the messages that the caller must
// send next. It sends those before the first block itself if they would have to wait. It uses
// only the length of a block's Data, so the caller needs no buffer during the wait.
func (c *Conn) Admit(messages []wire.Message) (unsent []wire.Message, err error) {
	if !slices.ContainsFunc(messages, isBlock) {
		return messages, nil
	}
	if messages, err = c.sendPrefix(c.Sender, messages); err != nil {
		return nil, err
	}
	c.admission.Store(nil) // A wrapping Sender may have dropped the last blocks.
	record, ok := c.waitForUplink(messages, measureFrames(messages))
	if !ok {
		return nil, c.closeCause
	}
	c.admission.Store(&record)
	return messages, nil
}

func isBlock(message wire.Message) bool {
	_, ok := message.(*wire.Block)
	return ok
}

func (c *Conn) sendBatch(messages []wire.Message) (err error) {
	if len(messages) == 0 {
		return nil
	}
	if !c.waitForDocumentCopies(messages) {
		return c.closeCause
	}
	finish, isStarted := c.startLargeWrite(messages)
	if !isStarted {
		return c.closeCause
	}
	defer finish()
	byteCount := measureFrames(messages)
	record, ok := c.waitForUplink(messages, byteCount)
	if !ok {
		return c.closeCause
	}
	buffer := bufferpool.Get(byteCount) // Only now, so that all waiting connections share one.
	defer bufferpool.Put(buffer)
	if c.isBetweenMembers() {
		feedbackFrame := [feedbackFrameBytes]byte{feedbackMarker}
		*buffer = append(*buffer, feedbackFrame[:]...)
	}
	for _, message := range messages {
		*buffer, err = wire.Append(*buffer, message)
		if err != nil {
			return err
		}
	}
	c.sendSlot <- struct{}{} // Close interrupts the write that holds it.
	defer c.sendSlot.release()
	if c.isUpload(messages) {
		c.flow.WriteFeedback(new([uplink.FeedbackBytes]byte), record) // An origin needs none.
		return c.translateError(c.stream.transmit(*buffer, c.flow))
	}
	if !c.isBetweenMembers() {
		return c.translateError(c.stream.transmit(*buffer, nil))
	}
	c.fillFeedbackFrame(*buffer, record)
	c.path.sentBytes.Add(int64(len(*buffer)))
	return c.translateError(c.stream.transmit(*buffer, c.flow))
}

// fillFeedbackFrame completes the frame at the start of write. It states the length of
// the rest only if that has its own TLS records.
func (c *Conn) fillFeedbackFrame(write []byte, record uplink.SendRecord) {
	c.flow.WriteFeedback((*[uplink.FeedbackBytes]byte)(write[1:]), record)
	if len(write) > smallWriteBytes {
		binary.BigEndian.PutUint32(write[writeLengthOffset:], uint32(len(write)-feedbackFrameBytes))
	}
}

func (c *Conn) waitForUplink(messages []wire.Message, byteCount int) (uplink.SendRecord, bool) {
	if c.flow == nil {
		return uplink.SendRecord{}, true
	}
	priority := uplink.Control
	if slices.ContainsFunc(messages, isBlock) {
		if record := c.admission.Swap(nil); record != nil {
			return *record, true
		}
		priority = uplink.Priority(c.priority.Load())
		if c.isUpload(messages) {
			priority = uplink.Spare
		} else if c.flow.IsPartnerFaster() {
			priority = max(priority, uplink.Expedited)
		}
	} else if byteCount <= smallWriteBytes {
		return c.flow.Charge(byteCount), true
	} else if _, isFiller := messages[0].(*wire.LiveUplinkTest); isFiller {
		priority = uplink.Pack // A test must not starve the stream.
	}
	c.stream.waitForWindow(c.endpoint.pacer, c.done)
	return c.flow.Wait(byteCount, priority, c.done)
}

// measureFrames returns the size of a write and its feedback without copying any block's data.
func measureFrames(messages []wire.Message) int {
	scratch := bufferpool.Get(0)
	defer bufferpool.Put(scratch)
	byteCount := feedbackFrameBytes
	for _, message := range messages {
		if block, ok := message.(*wire.Block); ok {
			byteCount += block.FrameSize()
		} else {
			*scratch, _ = wire.Append(*scratch, message) // The write reports the same error.
		}
	}
	return byteCount + len(*scratch)
}
