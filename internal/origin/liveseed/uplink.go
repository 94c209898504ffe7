package liveseed

import (
	"fmt"
	"time"

	"pollen/internal/protocol/wire"
)

const (
	uplinkTestIdleTimeout = 30 * time.Second
	// maxUplinkTestReceipts bounds the egress of one test.
	maxUplinkTestReceipts = 16
)

// serveUplinkTest discards a member's filler, and acknowledges the end of each round.
func serveUplinkTest(member *session, first wire.Message) error {
	fillerSize, receiptCount := 0, 0
	return member.receiveMessages(first, uplinkTestIdleTimeout, func(message wire.Message) error {
		test, isTest := message.(*wire.LiveUplinkTest)
		if !isTest || fillerSize > wire.MaxUplinkTestSize || receiptCount == maxUplinkTestReceipts {
			return fmt.Errorf("%w: %T after %d bytes and %d rounds of an uplink test", wire.ErrMalformed, message, fillerSize, receiptCount)
		}
		if fillerSize += len(test.Filler); len(test.Filler) == 0 {
			receiptCount++
			member.enqueueControl(&wire.LiveReceipt{})
		}
		return nil
	})
}
