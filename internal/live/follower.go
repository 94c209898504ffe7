package live

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"pollen/internal/protocol/wire"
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
//
// Any sign that a clock has paused puts Clock in doubt, until the reply to a probe
// that was sent after that sign.
type Follower struct {
	Clock Clock
	// Stream belongs to the epoch of Clock. It is zero until the first sample.
	Stream Stream
	// LastJumpTime is the field of wire.LiveStatus, for the nodes downstream.
	LastJumpTime time.Duration
	// LacksStream is set while the last reply had no stream, as from a restarted origin.
	LacksStream bool
	// MinCheckInterval is the least time between probes that only check the connection or refine the clock, and the least timeout
	// of a reply. In a large audience those probes and reconnections would otherwise prolong the congestion that causes them.
	MinCheckInterval time.Duration

	isPending    bool
	sentAt       time.Duration
	interval     time.Duration // from sentAt to the next probe; zero before the first reply
	replyTimeout time.Duration // zero before the first reply

	evidence clockEvidence
	// probeEvidence is evidence as of sentAt.
	probeEvidence clockEvidence
	// resolvedDoubtCount is the evidence.doubtCount that samples have answered.
	resolvedDoubtCount int
	// firstSampleTime is the lowest stream time sampled in this epoch.
	firstSampleTime time.Duration
	// firstReliableTime is LastJumpTime as of the first sample, the last local pause or an unconfirmed
	// sample. Earlier chunks have an unknown age: no sample is free of both of two pauses.
	firstReliableTime time.Duration
	// mayHavePaused reports that the current doubt includes the local clock.
	mayHavePaused bool
	// isUnconfirmed holds from the first sample, or one that set the estimate back, until a chunk published after its
	// unconfirmedTime has arrived without a doubt. An origin that has yet to notice its own pause gives such samples.
	isUnconfirmed   bool
	unconfirmedTime time.Duration
}

// clockEvidence is what a Follower has learnt about its clock other than from samples.
type clockEvidence struct {
	doubtCount int
	// lastPublished is the latest signed publication time of this epoch.
	lastPublished time.Duration
}

// StatusEffect is what a wire.LiveStatus changed in a Follower.
type StatusEffect struct {
	// IsUpdated reports that Stream was replaced, and IsNewEpoch that its epoch differs.
	IsUpdated, IsNewEpoch bool
	// HasClockJumped reports that the local or the upstream clock paused or stepped.
	HasClockJumped bool
	// The local deadlines computed so far are too late by between MinLostTime and MaxLostTime. The
	// two differ by up to the round trip of the probe.
	MinLostTime, MaxLostTime time.Duration
}

// Reconnect prepares for a new connection. The stream and the clock stay valid.
func (f *Follower) Reconnect() {
	f.isPending, f.interval, f.replyTimeout, f.LacksStream = false, 0, 0, false
}

// CheckConnection brings the next probe forward, to detect a dead connection.
func (f *Follower) CheckConnection() {
	f.interval = min(f.interval, max(2*minReplyTimeout, f.MinCheckInterval))
}

// RequestSample makes the next probe due at once.
func (f *Follower) RequestSample() { f.interval = 0 }

// DoubtClock records a sign that the local clock has paused, and asks for a sample at once.
func (f *Follower) DoubtClock() {
	f.mayHavePaused = true
	f.addDoubt()
}

func (f *Follower) addDoubt() {
	f.evidence.doubtCount++
	f.RequestSample()
}

func (f *Follower) isInDoubt() bool { return f.resolvedDoubtCount < f.evidence.doubtCount }

// AddHeader checks Clock against a verified header, and reports whether that is the
// newest of the epoch so far.
func (f *Follower) AddHeader(now time.Duration, header *Header) bool {
	if header.Epoch != f.Stream.Epoch || header.Published <= f.evidence.lastPublished {
		return false
	}
	f.evidence.lastPublished = header.Published
	if header.Published > f.Clock.ToStreamTime(now)+clockTolerance {
		f.DoubtClock()
	}
	f.isUnconfirmed = f.isUnconfirmed && (f.isInDoubt() || header.Published < f.unconfirmedTime)
	return true
}

// IsDeadlineReliable reports whether the chunk of header may be released by Clock.
//
// The first sample may come from an origin that has yet to notice its own pause. It does
// so before it seeds another chunk, so older chunks wait until a newer one has arrived.
func (f *Follower) IsDeadlineReliable(header *Header) bool {
	isAgeKnown := header.Published >= f.firstReliableTime && f.evidence.lastPublished >= f.firstSampleTime
	return !f.isInDoubt() && (header.Epoch < f.Stream.Epoch || isAgeKnown)
}

// PollProbe reports whether to send a wire.LiveProbe now. It returns an error if
// the last one has timed out.
func (f *Follower) PollProbe(now time.Duration) (bool, error) {
	elapsed := (now - f.sentAt).Abs() // A clock that steps back must not postpone its own correction.
	if f.isPending && elapsed > max(cmp.Or(f.replyTimeout, maxReplyTimeout), f.MinCheckInterval) {
		return false, errProbeTimeout
	}
	if f.isPending || elapsed < f.interval {
		return false, nil
	}
	f.isPending, f.sentAt, f.probeEvidence = true, now, f.evidence
	return true, nil
}

// HandleStatus applies a status. A new epoch takes effect only with a clock sample, for
// which PollProbe then asks.
func (f *Follower) HandleStatus(now time.Duration, status *wire.LiveStatus) (effect StatusEffect, err error) {
	if status.IsReply && !f.isPending {
		return effect, fmt.Errorf("%w: reply without a probe", wire.ErrMalformed)
	}
	retryInterval := min(max(2*f.interval, minProbeInterval, f.MinCheckInterval), MaxProbeInterval)
	switch {
	case status.IsReply:
		f.isPending, f.interval, f.LacksStream = false, MaxProbeInterval, len(status.Stream) == 0
		f.replyTimeout = min(max(replyTimeoutFactor*(now-f.sentAt), minReplyTimeout), maxReplyTimeout)
	case status.HasClockJumped:
		f.addDoubt()
	case f.LacksStream:
		f.RequestSample() // An origin admits a viewer only at a probe that it can answer.
	}
	if len(status.Stream) == 0 {
		return effect, nil
	}
	stream, err := DecodeStream(status.Stream)
	switch {
	case err != nil:
		return effect, err
	case stream.Epoch < f.Stream.Epoch:
		return effect, fmt.Errorf("stream epoch %d is older than the known epoch %d", stream.Epoch, f.Stream.Epoch)
	case status.IsReply && stream.Epoch == f.Stream.Epoch && status.Time+clockTolerance < f.probeEvidence.lastPublished:
		return effect, fmt.Errorf("stream time %v precedes the signed publication time %v", status.Time, f.probeEvidence.lastPublished)
	case status.IsReply:
		effect = f.addSample(now, stream.Epoch, status)
		if f.isInDoubt() {
			f.RequestSample()
		} else if f.Clock.uncertainty > acceptableUncertainty {
			f.interval = retryInterval
		}
	case stream.Epoch > f.Stream.Epoch:
		f.RequestSample()
		return effect, nil
	}
	f.Stream, effect.IsUpdated = stream, true
	return effect, nil
}

func (f *Follower) addSample(now time.Duration, epoch uint64, reply *wire.LiveStatus) (effect StatusEffect) {
	streamTime, wasInDoubt := reply.Time, f.isInDoubt()
	f.resolvedDoubtCount = f.probeEvidence.doubtCount
	if epoch != f.Stream.Epoch {
		f.Clock, f.firstSampleTime, f.evidence.lastPublished = Clock{}, streamTime, 0
		f.LastJumpTime, f.firstReliableTime = reply.LastJumpTime, reply.LastJumpTime
		f.isUnconfirmed, f.unconfirmedTime = true, streamTime
		f.Clock.AddSample(streamTime, f.sentAt, now)
		if wasInDoubt {
			effect.MaxLostTime = maxDeadline // The previous epoch's clock can no longer be sampled.
		}
		effect.IsNewEpoch = true
		return effect
	}
	previousTime := f.Clock.ToStreamTime(now)
	effect.HasClockJumped = f.Clock.isContradictedBy(streamTime, f.sentAt, now)
	if f.mayHavePaused || f.isUnconfirmed {
		f.firstReliableTime, f.mayHavePaused = max(f.firstReliableTime, reply.LastJumpTime), f.mayHavePaused && f.isInDoubt()
	}
	if effect.HasClockJumped && streamTime < previousTime {
		f.isUnconfirmed, f.unconfirmedTime = true, streamTime
	}
	f.LastJumpTime = max(f.LastJumpTime, reply.LastJumpTime)
	if effect.HasClockJumped {
		f.LastJumpTime = streamTime
	}
	if wasInDoubt {
		f.Clock.replaceEstimate(streamTime, f.sentAt, now) // A slow reply could hide the pause from AddSample.
	} else {
		f.Clock.AddSample(streamTime, f.sentAt, now)
	}
	f.firstSampleTime = min(f.firstSampleTime, streamTime)
	effect.MinLostTime, effect.MaxLostTime = max(0, streamTime-previousTime), max(0, f.Clock.ToStreamTime(now)-previousTime)
	return effect
}

// ChunkInfo is what scheduling needs of a chunk's header.
type ChunkInfo struct {
	Sequence       uint64
	Rendition      int
	DataPieceCount int
	PieceCount     int
	Published      time.Duration
	IsPadding      bool
	IsLast         bool
	// HasEntryPieces reports that the pieces have EntryPieceSize.
	HasEntryPieces bool
}

// DescribeChunk returns what scheduling needs of header, in local time.
func (f *Follower) DescribeChunk(header *Header) ChunkInfo {
	return ChunkInfo{
		Sequence:       header.Sequence,
		Rendition:      header.Rendition(),
		DataPieceCount: header.DataPieceCount,
		PieceCount:     header.PieceCount,
		Published:      f.Clock.ToLocalTime(header.Published),
		IsPadding:      header.IsPadding(),
		IsLast:         header.IsLast,
		HasEntryPieces: header.PieceSize == EntryPieceSize,
	}
}
