package coordinator

import (
	"time"

	"pollen/internal/protocol/wire"
)

const (
	// minVerifiedDelay is the apparent delay from which a timedReceiver asks the sender for its uptime.
	minVerifiedDelay = time.Second
	// maxQueuedMessageCount limits the messages that await that answer. So many show that the delay is real.
	maxQueuedMessageCount = 16
	// uptimeTimeout limits the wait for that answer.
	uptimeTimeout = 5 * time.Second
)

// timedReceiver finds when the messages of one connection were sent. A pause of every clock of the sender, as in a
// virtual machine, looks like a delay. A round trip tells them apart, since only a real delay has advanced that clock.
type timedReceiver struct {
	receive func() (wire.Message, error)
	// requestUptime sends a wire.UptimeRequest.
	requestUptime func()
	delay         *delayEstimator

	// queue has the messages that were read ahead, and err what followed them.
	queue       []wire.Message
	err         error
	isRequested bool
	// pendingResult is non-nil while the result of a concurrent call of receive has yet to be taken.
	pendingResult chan receiveResult
}

type receiveResult struct {
	message wire.Message
	err     error
}

// receiveMessage returns the next message. If that states an uptime, r.delay.sendTime is then the latest time at which it was sent.
func (r *timedReceiver) receiveMessage() (wire.Message, error) {
	message, err := r.takeMessage()
	var uptimeMilli int64
	switch message := message.(type) {
	case *wire.Report:
		uptimeMilli = message.UptimeMilli
	case *wire.StatusBatch:
		uptimeMilli = message.UptimeMilli
	case *wire.Uptime:
		r.isRequested = false
		return message, nil
	default:
		return message, err
	}
	if r.delay.estimateDelay(time.Now(), uptimeMilli) >= minVerifiedDelay && len(r.queue) == 0 && !r.isRequested {
		r.verifyDelay()
	}
	return message, nil
}

func (r *timedReceiver) takeMessage() (wire.Message, error) {
	switch {
	case len(r.queue) > 0:
		message := r.queue[0]
		r.queue[0], r.queue = nil, r.queue[1:]
		return message, nil
	case r.err != nil:
		return nil, r.err
	case r.pendingResult != nil:
		result := <-r.pendingResult
		r.pendingResult = nil
		return result.message, result.err
	default:
		return r.receive()
	}
}

// verifyDelay limits the delay of the last message to the time that has since passed for the sender. Without an answer it changes nothing.
func (r *timedReceiver) verifyDelay() {
	arrivalTime, timeout := time.Now(), time.After(uptimeTimeout)
	r.requestUptime()
	for r.isRequested = true; len(r.queue) < maxQueuedMessageCount; {
		var message wire.Message
		results := make(chan receiveResult, 1)
		go func() { // It ends with the connection at the latest.
			next, err := r.receive()
			results <- receiveResult{next, err}
		}()
		select {
		case result := <-results:
			message, r.err = result.message, result.err
		case <-timeout:
			r.pendingResult = results
			return
		}
		if r.err != nil {
			return
		}
		if answer, isAnswer := message.(*wire.Uptime); isAnswer {
			r.isRequested = false
			r.delay.applyAnswer(arrivalTime, time.Now(), answer.Milli)
			return
		}
		r.queue = append(r.queue, message)
	}
}
