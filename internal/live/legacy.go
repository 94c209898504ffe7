package live

import (
	"encoding/binary"
	"errors"
	"math"
	"time"

	"pollen/internal/protocol/wire"
)

// readLegacyAnnouncement reads what follows a stream description of version 1 or 2. It may end
// before IssuedAt, IsCheckpoint or StreamTime, and its ranges name no encoder run.
func readLegacyAnnouncement(stream Stream, cursor *wire.Cursor) (announcement Announcement, err error) {
	announcement.Stream = stream
	if cursor.Len() > 0 {
		announcement.IssuedAt = time.Unix(int64(cursor.ReadUvarint(math.MaxInt64)), 0)
	}
	ranges := []wire.SegmentRange{{FirstSegment: stream.Epoch, NextSegment: stream.NextSegment}}
	if cursor.Len() > 0 {
		announcement.IsCheckpoint = cursor.ReadUvarint(1) == 1
		for range cursor.ReadUvarint(MaxRangeCount) {
			ranges = append(ranges, wire.SegmentRange{FirstSegment: cursor.ReadUvarint(MaxSequence), NextSegment: cursor.ReadUvarint(MaxSequence)})
		}
	}
	announcement.Ranges = MergeRanges(ranges)
	if cursor.Len() > 0 {
		announcement.StreamTime = time.Duration(cursor.ReadUvarint(math.MaxInt64 / 2))
		announcement.Position, announcement.Stream.ID, err = DecodeLegacyPosition(cursor.ReadBytes(cursor.Len()))
	}
	return announcement, errors.Join(err, cursor.Finish())
}

// DecodeLegacyPosition parses a position of version 1 or 2. If that states the end of its stream,
// streamID is an ID for the next one.
func DecodeLegacyPosition(data []byte) (position SourcePosition, streamID uint64, err error) {
	const fingerprintSize, clockFieldCount = 4, 4
	cursor := wire.NewCursor(data)
	version := cursor.ReadUvarint(2)
	position.NextSegment, position.MediaSequence = cursor.ReadUvarint(MaxSequence), cursor.ReadUvarint(math.MaxUint64)
	position.FingerprintSequence = position.MediaSequence
	cursor.ReadUvarint(math.MaxUint64) // the age
	position.Duration = time.Duration(cursor.ReadUvarint(uint64(time.Hour)))
	cursor.ReadUvarint(1) // whether the age was estimated
	if isEnded := cursor.ReadUvarint(1) == 1; isEnded {
		streamID = position.NextSegment
	}
	for range cursor.ReadUvarint(MaxFingerprintCount) {
		if fingerprint := cursor.ReadBytes(fingerprintSize); len(fingerprint) == fingerprintSize {
			position.Fingerprints = append(position.Fingerprints, binary.BigEndian.Uint32(fingerprint))
		}
	}
	for index := 0; version == 2 && index < clockFieldCount; index++ {
		cursor.ReadUvarint(math.MaxUint64)
	}
	return position, streamID, cursor.Finish()
}
