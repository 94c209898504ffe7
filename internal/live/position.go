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

	positionFormatVersion = 1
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
}

// Encode returns the form that DecodeSourcePosition reads.
func (p SourcePosition) Encode() []byte {
	data := wire.AppendUvarints(nil, positionFormatVersion, p.NextSegment, p.Sequence, uint64(max(0, p.Age)), uint64(p.Duration),
		encodeFlag(p.IsAgeEstimated), encodeFlag(p.IsEnded), uint64(len(p.Fingerprints)))
	for _, fingerprint := range p.Fingerprints {
		data = binary.BigEndian.AppendUint32(data, fingerprint)
	}
	return data
}

// DecodeSourcePosition parses an encoded SourcePosition.
func DecodeSourcePosition(data []byte) (SourcePosition, error) {
	cursor := wire.NewCursor(data)
	if version := cursor.ReadUvarint(MaxSequence); version != positionFormatVersion {
		return SourcePosition{}, fmt.Errorf("source position has version %d, expected %d", version, positionFormatVersion)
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
	return position, cursor.Finish()
}
