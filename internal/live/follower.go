package live

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"pollen/internal/schedule"
	"pollen/internal/wire"
)

const (
	// MaxProbeInterval bounds the drift between samples, and keeps NAT mappings open.
	MaxProbeInterval = time.Minute
	minProbeInterval = 2 * time.Second
	// acceptableUncertainty is the round trip below which a sample is not repeated early.
	acceptableUncertainty = 250 * time.Millisecond

	// A reply may take replyTimeoutFactor times as long as the previous one, within
	// these limits. Reconnecting to an origin that is only slow would cost it a handshake.
	replyTimeoutFactor = 4
	minReplyTimeout    = 6 * time.Second
	maxReplyTimeout    = 30 * time.Second
)

var errProbeTimeout = errors.New("no reply to a clock probe")

// Follower learns the stream and its clock from the node upstream: a viewer from
// an origin, and an origin from the feed. It does no I/O. The zero value is ready
// for a new connection.
type Follower struct {
	Clock Clock
	// Stream belongs to the epoch of Clock. It is zero until the first sample.
	Stream Stream

	isPending    bool
	sentAt       time.Duration
	interval     time.Duration // from sentAt to the next probe; zero before the first reply
	replyTimeout time.Duration // zero before the first reply
	// lacksStream is set while the last reply had no stream, as from a restarted origin.
	lacksStream bool
}

// Reconnect prepares for a new connection. The stream and the clock stay valid.
func (f *Follower) Reconnect() { f.isPending, f.interval, f.replyTimeout = false, 0, 0 }

// CheckConnection brings the next probe forward, to detect a dead connection.
func (f *Follower) CheckConnection() { f.interval = min(f.interval, 2*minReplyTimeout) }

// PollProbe reports whether to send a wire.LiveProbe now. It returns an error if
// the last one has timed out.
func (f *Follower) PollProbe(now time.Duration) (bool, error) {
	elapsed := now - f.sentAt
	if f.isPending && elapsed > cmp.Or(f.replyTimeout, maxReplyTimeout) {
		return false, errProbeTimeout
	}
	if f.isPending || elapsed < f.interval {
		return false, nil
	}
	f.isPending, f.sentAt = true, now
	return true, nil
}

// HandleStatus applies a status and reports whether it updated Stream. A new epoch
// takes effect only with a clock sample, for which PollProbe then asks.
func (f *Follower) HandleStatus(now time.Duration, status *wire.LiveStatus) (bool, error) {
	if status.IsReply && !f.isPending {
		return false, fmt.Errorf("%w: reply without a probe", wire.ErrMalformed)
	}
	retryInterval := min(max(2*f.interval, minProbeInterval), MaxProbeInterval)
	if status.IsReply {
		f.isPending, f.interval, f.lacksStream = false, MaxProbeInterval, len(status.Stream) == 0
		f.replyTimeout = min(max(replyTimeoutFactor*(now-f.sentAt), minReplyTimeout), maxReplyTimeout)
	} else if f.lacksStream {
		f.interval = 0 // An origin admits a viewer only at a probe that it can answer.
	}
	if len(status.Stream) == 0 {
		return false, nil
	}
	stream, err := DecodeStream(status.Stream)
	switch {
	case err != nil:
		return false, err
	case stream.Epoch < f.Stream.Epoch:
		return false, fmt.Errorf("stream epoch %d is older than the known epoch %d", stream.Epoch, f.Stream.Epoch)
	case status.IsReply:
		if f.Clock.AddSample(stream.Epoch, status.Time, f.sentAt, now); f.Clock.Uncertainty() > acceptableUncertainty {
			f.interval = retryInterval
		}
	case stream.Epoch > f.Stream.Epoch:
		f.interval = 0
		return false, nil
	}
	f.Stream = stream
	return true, nil
}

// DescribeChunk returns what scheduling needs of header, in local time.
func (f *Follower) DescribeChunk(header *Header) schedule.LiveChunkInfo {
	return schedule.LiveChunkInfo{
		Sequence:       header.Sequence,
		DataPieceCount: header.DataPieceCount,
		Published:      f.Clock.ToLocalTime(header.Published),
		IsPadding:      header.IsPadding(),
		IsLast:         header.IsLast,
	}
}
