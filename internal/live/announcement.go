package live

import (
	"math"
	"time"

	"pollen/internal/protocol/wire"
)

const (
	// AnnouncementRenewalInterval is long, because every renewal goes to every member.
	AnnouncementRenewalInterval = 4 * time.Minute
	// AnnouncementLifetime is how long a stream counts as on air without a renewal.
	// It allows for one that is lost.
	AnnouncementLifetime = 10 * time.Minute
	// FeedTimeout takes a stream without chunks off air, so that its viewers stop asking. Only its feed can end it.
	FeedTimeout = 2 * time.Minute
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
	// Ranges has the latest segments of this run and earlier ones, in ascending order.
	Ranges []wire.SegmentRange
	// StreamTime is the stream clock at the signing. Only a checkpoint has it and Position.
	StreamTime time.Duration
	Position   SourcePosition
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
	data := appendRanges(wire.AppendUvarints(a.Stream.Encode(), uint64(max(0, a.IssuedAt.Unix())), encodeFlag(a.IsCheckpoint)), a.Ranges...)
	if a.IsCheckpoint {
		data = a.Position.appendEncoding(wire.AppendUvarints(data, uint64(max(0, a.StreamTime))))
	}
	return data
}

// DecodeAnnouncement parses and validates an encoded Announcement.
func DecodeAnnouncement(data []byte) (Announcement, error) {
	cursor := wire.NewCursor(data)
	stream, version, err := readStream(cursor)
	if err != nil {
		return Announcement{}, err
	}
	if version < streamFormatVersion {
		return readLegacyAnnouncement(stream, cursor)
	}
	announcement := Announcement{
		Stream: stream, IssuedAt: time.Unix(int64(cursor.ReadUvarint(math.MaxInt64)), 0), IsCheckpoint: cursor.ReadUvarint(1) == 1, Ranges: readRanges(cursor),
	}
	if announcement.IsCheckpoint {
		announcement.StreamTime, announcement.Position = time.Duration(cursor.ReadUvarint(math.MaxInt64/2)), readSourcePosition(cursor)
	}
	return announcement, cursor.Finish()
}
