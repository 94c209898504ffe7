package live

import (
	"cmp"
	"errors"
	"math"
	"slices"
	"time"

	"pollen/internal/protocol/wire"
)

const (
	// AnnouncementRenewalInterval is long, because every renewal goes to every member.
	AnnouncementRenewalInterval = 4 * time.Minute
	// AnnouncementLifetime is how long a stream counts as on air without a renewal.
	// It allows for one that is lost.
	AnnouncementLifetime = 10 * time.Minute
	// FeedTimeout ends a stream without chunks, so that its viewers stop asking.
	FeedTimeout = 2 * time.Minute
	// MaxEpochCount bounds every list of epochs, at about 13 bytes for each.
	MaxEpochCount = 16
)

// Announcement tells every member, through the coordinators, that a stream is on
// air or has ended. A killed feed cannot announce the end, so it expires.
type Announcement struct {
	Stream Stream
	// IssuedAt is the feed's wall clock, in whole seconds. No deadline depends on it.
	IssuedAt time.Time
	// IsCheckpoint marks one that the feed signs for the origins with each chunk. An origin
	// passes it on FeedTimeout after it has lost the feed, so its arrival renews nothing.
	IsCheckpoint bool
	// EarlierEpochs has the segments of the feed's earlier runs, in ascending order.
	EarlierEpochs []wire.SegmentRange
	// StreamTime is the stream clock at the signing. Only a checkpoint has it and Position.
	StreamTime time.Duration
	Position   SourcePosition
}

// ListEpochs returns the segments of the earlier runs and of this one.
func (a Announcement) ListEpochs() []wire.SegmentRange {
	return MergeEpochs(a.EarlierEpochs, wire.SegmentRange{Epoch: a.Stream.Epoch, NextSegment: a.Stream.NextSegment})
}

// MergeEpochs returns the longest range of each of the latest MaxEpochCount epochs that
// have a segment, in ascending order.
func MergeEpochs(epochs []wire.SegmentRange, added ...wire.SegmentRange) []wire.SegmentRange {
	merged := slices.DeleteFunc(slices.Concat(epochs, added), func(segments wire.SegmentRange) bool { return segments.NextSegment <= segments.Epoch })
	slices.SortFunc(merged, func(a, b wire.SegmentRange) int {
		return cmp.Or(cmp.Compare(a.Epoch, b.Epoch), cmp.Compare(b.NextSegment, a.NextSegment))
	})
	merged = slices.CompactFunc(merged, func(a, b wire.SegmentRange) bool { return a.Epoch == b.Epoch })
	return merged[max(0, len(merged)-MaxEpochCount):]
}

// Version grows with each chunk, at the end of the stream and with each epoch.
func (a Announcement) Version() uint64 {
	return 2*(a.Stream.Epoch+a.Stream.NextSequence) + encodeFlag(a.Stream.IsEnded)
}

// IsEndVersion reports whether an Announcement of version states the end of its stream.
func IsEndVersion(version uint64) bool { return version%2 == 1 }

// EstimateSequence returns the middle of the sequence numbers in an Announcement of version.
func EstimateSequence(version uint64) uint64 { return version / 4 }

// Encode returns the form that DecodeAnnouncement reads.
func (a Announcement) Encode() []byte {
	data := wire.AppendUvarints(a.Stream.Encode(), uint64(max(0, a.IssuedAt.Unix())), encodeFlag(a.IsCheckpoint), uint64(len(a.EarlierEpochs)))
	for _, segments := range a.EarlierEpochs {
		data = wire.AppendUvarints(data, segments.Epoch, segments.NextSegment)
	}
	if a.IsCheckpoint {
		data = append(wire.AppendUvarints(data, uint64(max(0, a.StreamTime))), a.Position.Encode()...)
	}
	return data
}

// DecodeAnnouncement parses and validates an encoded Announcement. A state
// directory may hold one that ends before IssuedAt, IsCheckpoint or StreamTime.
func DecodeAnnouncement(data []byte) (Announcement, error) {
	cursor := wire.NewCursor(data)
	stream, err := readStream(cursor)
	if err != nil {
		return Announcement{}, err
	}
	announcement := Announcement{Stream: stream}
	if cursor.Len() > 0 {
		announcement.IssuedAt = time.Unix(int64(cursor.ReadUvarint(math.MaxInt64)), 0)
	}
	if cursor.Len() > 0 {
		announcement.IsCheckpoint = cursor.ReadUvarint(1) == 1
		for range cursor.ReadUvarint(MaxEpochCount) {
			segments := wire.SegmentRange{Epoch: cursor.ReadUvarint(MaxSequence), NextSegment: cursor.ReadUvarint(MaxSequence)}
			announcement.EarlierEpochs = append(announcement.EarlierEpochs, segments)
		}
	}
	if cursor.Len() > 0 {
		announcement.StreamTime = time.Duration(cursor.ReadUvarint(math.MaxInt64 / 2))
		announcement.Position, err = DecodeSourcePosition(cursor.ReadBytes(cursor.Len()))
	}
	return announcement, errors.Join(err, cursor.Finish())
}
