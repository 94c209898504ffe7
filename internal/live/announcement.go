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
)

// Announcement tells every member, through the coordinators, that a stream is on
// air or has ended. A killed feed cannot announce the end, so it expires.
type Announcement struct {
	Stream Stream
	// IssuedAt is the feed's wall clock, in whole seconds. No deadline depends on it.
	IssuedAt time.Time
}

// Version grows with each chunk, at the end of the stream and with each epoch.
func (a Announcement) Version() uint64 {
	return 2*(a.Stream.Epoch+a.Stream.NextSequence) + encodeFlag(a.Stream.IsEnded)
}

// Encode returns the form that DecodeAnnouncement reads.
func (a Announcement) Encode() []byte {
	return wire.AppendUvarints(a.Stream.Encode(), uint64(max(0, a.IssuedAt.Unix())))
}

// DecodeAnnouncement parses and validates an encoded Announcement. A state
// directory may hold one without IssuedAt, which then stays zero.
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
	return announcement, cursor.Finish()
}
