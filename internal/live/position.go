package live

import (
	"math"
	"time"

	"pollen/internal/protocol/wire"
)

// MaxFingerprintCount bounds SourcePosition.Fingerprints.
const MaxFingerprintCount = 32

// SourcePosition is the last segment of the encoder that a feed has published or counted as
// missed. The next run of the feed, on any machine, continues after it if it reads the same encoder run.
type SourcePosition struct {
	// NextSegment follows the number that the segment got. It is zero if there is no segment.
	NextSegment   uint64
	EncoderRun    uint32
	MediaSequence uint64
	Duration      time.Duration
	// Age is the time from when the encoder wrote the segment until the position was encoded, or zero if unknown.
	Age time.Duration
	// Fingerprints are those of the latest segments of EncoderRun that could be read, oldest first. A segment with a modification time has two.
	// FingerprintSequence is the media sequence of the last.
	Fingerprints        []uint32
	FingerprintSequence uint64
}

func (p SourcePosition) appendEncoding(data []byte) []byte {
	data = wire.AppendUvarints(data, p.NextSegment, uint64(p.EncoderRun), p.MediaSequence, uint64(p.Duration), uint64(max(0, p.Age)),
		p.FingerprintSequence, uint64(len(p.Fingerprints)))
	for _, fingerprint := range p.Fingerprints {
		data = wire.AppendUvarints(data, uint64(fingerprint))
	}
	return data
}

func readSourcePosition(cursor *wire.Cursor) SourcePosition {
	position := SourcePosition{
		NextSegment:         cursor.ReadUvarint(MaxSequence),
		EncoderRun:          uint32(cursor.ReadUvarint(math.MaxUint32)),
		MediaSequence:       cursor.ReadUvarint(math.MaxUint64),
		Duration:            time.Duration(cursor.ReadUvarint(math.MaxInt64 / 2)),
		Age:                 time.Duration(cursor.ReadUvarint(math.MaxInt64 / 2)),
		FingerprintSequence: cursor.ReadUvarint(math.MaxUint64),
	}
	for range cursor.ReadUvarint(MaxFingerprintCount) {
		position.Fingerprints = append(position.Fingerprints, uint32(cursor.ReadUvarint(math.MaxUint32)))
	}
	return position
}
