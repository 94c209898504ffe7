package live

import (
	"encoding/binary"
	"fmt"
	"math"
	"time"

	"pollen/internal/protocol/wire"
)

const (
	// MaxFingerprintCount bounds SourcePosition.Fingerprints.
	MaxFingerprintCount = 32

	positionFormatVersion = 2
	fingerprintSize       = 4
)

// SourcePosition is the last segment of the encoder that a feed has published or counted as
// missed. The next run of the feed, on any machine, continues after it.
type SourcePosition struct {
	// NextSegment follows the number that the segment got. It is zero if there is no segment.
	NextSegment uint64
	// Sequence is the encoder's media sequence number.
	Sequence uint64
	// Age is the time from when the encoder wrote the segment until the position was encoded.
	Age      time.Duration
	Duration time.Duration
	// IsAgeEstimated reports that Age depends on a wall clock.
	IsAgeEstimated bool
	// IsEnded reports that the stream has ended since, so that no later segment is owed.
	IsEnded bool
	// Fingerprints are those of the latest segments published from one run of the encoder, oldest first.
	Fingerprints []uint32

	// Version 1 lacks the remaining fields.

	// SourceTime is the segment's modification time in Unix milliseconds on the source's clock, or zero if unknown.
	SourceTime int64
	// PossibleClockStep is the time by which Age is too long, unless a machine was paused for that long.
	PossibleClockStep time.Duration
	// IsAgeUnverified reports that only a wall clock measured a part of Age, so that its error has no bound.
	IsAgeUnverified bool
	// IsExpired reports that the stream has been without a feed for FeedTimeout, by such a clock unless IsEnded is set.
	IsExpired bool
}

// Encode returns the form that DecodeSourcePosition reads.
func (p SourcePosition) Encode() []byte {
	data := wire.AppendUvarints(nil, positionFormatVersion, p.NextSegment, p.Sequence, uint64(max(0, p.Age)), uint64(p.Duration),
		encodeFlag(p.IsAgeEstimated), encodeFlag(p.IsEnded), uint64(len(p.Fingerprints)))
	for _, fingerprint := range p.Fingerprints {
		data = binary.BigEndian.AppendUint32(data, fingerprint)
	}
	return wire.AppendUvarints(data, uint64(p.SourceTime), uint64(p.PossibleClockStep), encodeFlag(p.IsAgeUnverified), encodeFlag(p.IsExpired))
}

// DecodeSourcePosition parses an encoded SourcePosition.
func DecodeSourcePosition(data []byte) (SourcePosition, error) {
	cursor := wire.NewCursor(data)
	version := cursor.ReadUvarint(MaxSequence)
	if version < 1 || version > positionFormatVersion {
		return SourcePosition{}, fmt.Errorf("source position has version %d, expected 1 to %d", version, positionFormatVersion)
	}
	position := SourcePosition{
		NextSegment:    cursor.ReadUvarint(MaxSequence),
		Sequence:       cursor.ReadUvarint(math.MaxUint64),
		Age:            time.Duration(cursor.ReadUvarint(math.MaxInt64 / 2)),
		Duration:       time.Duration(cursor.ReadUvarint(uint64(time.Hour))),
		IsAgeEstimated: cursor.ReadUvarint(1) == 1,
		IsEnded:        cursor.ReadUvarint(1) == 1,
	}
	for range cursor.ReadUvarint(MaxFingerprintCount) {
		if fingerprint := cursor.ReadBytes(fingerprintSize); len(fingerprint) == fingerprintSize {
			position.Fingerprints = append(position.Fingerprints, binary.BigEndian.Uint32(fingerprint))
		}
	}
	if version >= 2 {
		position.SourceTime = int64(cursor.ReadUvarint(math.MaxInt64))
		position.PossibleClockStep = time.Duration(cursor.ReadUvarint(math.MaxInt64 / 2))
		position.IsAgeUnverified = cursor.ReadUvarint(1) == 1
		position.IsExpired = cursor.ReadUvarint(1) == 1
	}
	return position, cursor.Finish()
}
