// Package live defines a live stream: how a segment becomes a signed, erasure-coded
// chunk, the clock on which its deadline runs, and the order of its release.
//
// A chunk has k data pieces and up to k parity pieces, of which any k restore it. Each
// piece's proof contains the signed header, so a piece is verifiable by itself,
// however old. A Playout releases a chunk only in order and by its deadline, and
// reports every other one as missed. A Tally counts those outcomes by the identity that
// the encoder gave each segment.
//
// Header and Chunk are immutable. Verifier and Spool are safe for concurrent use;
// Clock, Playout and Tally are not.
package live

import (
	"errors"
	"fmt"
	"time"

	"pollen/internal/protocol/wire"
)

const (
	// MaxPieceSize is one block, so a new partner gets at most one piece on credit.
	MaxPieceSize = wire.BlockSize
	// MaxDataPieceCount limits k.
	MaxDataPieceCount = wire.MaxLiveChunkSize / MaxPieceSize

	// EntryPieceSize is that of the padding with which a large audience is admitted. Each viewer needs a first
	// piece from an origin, and any piece pays for any other (journal/viewer-admission.md).
	EntryPieceSize = 64

	// minPieceSize is a multiple of 64, which the erasure code requires.
	minPieceSize = 1 << 10
	// minNominalPieceCount is the least k at which pacing has enough steps.
	minNominalPieceCount = 16

	maxRate          = 1 << 30
	minChunkDuration = 100 * time.Millisecond
	maxDeadline      = 2 * time.Minute
	// The deadline, in chunk durations. The last pieces of a chunk are swapped for
	// pieces of the next chunk, so the two must overlap.
	minDeadlineChunks = 1.5
	maxDeadlineChunks = 12

	// streamFormatVersion 1, which a state directory may hold, has no HigherRates, and version 2 no ID or IsRehearsal.
	streamFormatVersion = 3
)

// Stream describes one run of the broadcaster. Its sizes and rates are those of the base
// rendition; SelectRendition gives those of another.
type Stream struct {
	// ID is shared by all runs up to a signed end or a change of IsRehearsal. It is the first epoch of those, and so
	// exceeds the segment numbers of every earlier stream. It is zero if the feed knows of no earlier stream.
	ID          uint64
	IsRehearsal bool
	// Epoch identifies the run and its clock. It is the run's first chunk sequence
	// number and first segment number, and exceeds those of every earlier run.
	Epoch uint64
	// Rate is the nominal media rate of the base rendition, in bytes per second.
	Rate int64
	// HigherRates has those of the other renditions in ascending order, and then zeros.
	HigherRates   [MaxRenditionCount - 1]int64
	ChunkDuration time.Duration
	// Deadline is measured from the publication of a chunk.
	Deadline time.Duration

	// NextSequence and NextSegment are the lowest numbers not yet published.
	NextSequence uint64
	NextSegment  uint64
	IsEnded      bool
}

// NominalChunkSize returns the size in bytes of a chunk at the nominal rate.
func (s Stream) NominalChunkSize() int { return int(float64(s.Rate) * s.ChunkDuration.Seconds()) }

// PieceSize returns the size in bytes of every piece of the stream, except those of EntryPieceSize.
func (s Stream) PieceSize() int {
	size := MaxPieceSize
	for size > minPieceSize && s.NominalChunkSize() < minNominalPieceCount*size {
		size /= 2
	}
	return size
}

// CountDataPieces returns k for a payload of payloadSize bytes. A small payload is
// padded, because its pieces are swapped for the last ones of the previous chunk.
func (s Stream) CountDataPieces(payloadSize int) int {
	size := max(payloadSize, s.NominalChunkSize()/4, 4*s.PieceSize())
	return (size + s.PieceSize() - 1) / s.PieceSize()
}

// PieceCost returns EstimatePieceCost for PieceSize.
func (s Stream) PieceCost() float64 { return EstimatePieceCost(s.PieceSize()) }

// EstimatePieceCost returns the bytes on the wire for a piece, with its proof and the TLS
// and packet headers.
func EstimatePieceCost(pieceSize int) float64 { return 1.05*float64(pieceSize) + 700 }

// RequiredUploadRate returns the bytes per second of uplink that a viewer needs.
func (s Stream) RequiredUploadRate() float64 {
	const controlFactor = 1.05 // for requests, announcements and acknowledgements
	return controlFactor * float64(s.Rate) * s.PieceCost() / float64(s.PieceSize())
}

// MinChunkSpacing returns the least time between two publications.
func (s Stream) MinChunkSpacing() time.Duration { return s.ChunkDuration / 4 }

// MaxUploadTime returns the age by which a chunk must be complete at an origin. Beyond it,
// the feed is falling behind.
func (s Stream) MaxUploadTime() time.Duration { return s.ChunkDuration * 5 / 4 }

// Supersedes reports whether s is another run than other, and has reached its numbers.
func (s Stream) Supersedes(other Stream) bool {
	return s.Epoch != other.Epoch && s.NextSequence > other.Epoch
}

// Validate returns an error that names the parameter which is out of range.
func (s Stream) Validate() error {
	if s.ChunkDuration < minChunkDuration {
		return fmt.Errorf("chunk duration %v is below the minimum of %v", s.ChunkDuration, minChunkDuration)
	}
	lowest := time.Duration(minDeadlineChunks * float64(s.ChunkDuration))
	highest := min(maxDeadlineChunks*s.ChunkDuration, maxDeadline)
	if s.Deadline < lowest || s.Deadline > highest {
		return fmt.Errorf("deadline %v must be between %v and %v for chunks of %v", s.Deadline, lowest, highest, s.ChunkDuration)
	}
	for rendition, rate := range s.ListRates() {
		if size := s.SelectRendition(rendition).NominalChunkSize(); size <= 0 || size > wire.MaxLiveChunkSize {
			return fmt.Errorf("a chunk of %v at %d bytes/s must have between 1 and %d bytes", s.ChunkDuration, rate, wire.MaxLiveChunkSize)
		}
	}
	if s.Epoch == 0 || s.NextSegment < s.Epoch || s.NextSequence < s.NextSegment {
		return fmt.Errorf("epoch %d, segment %d and sequence %d must be positive and ascending", s.Epoch, s.NextSegment, s.NextSequence)
	}
	return nil
}

// Encode returns the form that DecodeStream reads.
func (s Stream) Encode() []byte {
	data := wire.AppendUvarints(nil, streamFormatVersion, s.Epoch, uint64(s.Rate), uint64(s.ChunkDuration),
		uint64(s.Deadline), s.NextSequence, s.NextSegment, encodeFlag(s.IsEnded))
	for _, rate := range s.HigherRates {
		data = wire.AppendUvarints(data, uint64(rate))
	}
	return wire.AppendUvarints(data, s.ID, encodeFlag(s.IsRehearsal))
}

// DecodeStream parses and validates an encoded Stream.
func DecodeStream(data []byte) (Stream, error) {
	cursor := wire.NewCursor(data)
	stream, _, err := readStream(cursor)
	if err := errors.Join(err, cursor.Finish()); err != nil {
		return Stream{}, fmt.Errorf("decode stream description: %w", err)
	}
	return stream, nil
}

func readStream(cursor *wire.Cursor) (stream Stream, version uint64, err error) {
	version = cursor.ReadUvarint(MaxSequence)
	if version < 1 || version > streamFormatVersion {
		return Stream{}, 0, fmt.Errorf("stream description has version %d, expected 1 to %d", version, streamFormatVersion)
	}
	stream = Stream{
		Epoch:         cursor.ReadUvarint(MaxSequence),
		Rate:          int64(cursor.ReadUvarint(maxRate)),
		ChunkDuration: time.Duration(cursor.ReadUvarint(uint64(maxDeadline))),
		Deadline:      time.Duration(cursor.ReadUvarint(uint64(maxDeadline))),
		NextSequence:  cursor.ReadUvarint(MaxSequence),
		NextSegment:   cursor.ReadUvarint(MaxSequence),
		IsEnded:       cursor.ReadUvarint(1) == 1,
	}
	for index := 0; version > 1 && index < len(stream.HigherRates); index++ {
		stream.HigherRates[index] = int64(cursor.ReadUvarint(maxRate))
	}
	if version > 2 {
		stream.ID, stream.IsRehearsal = cursor.ReadUvarint(stream.Epoch), cursor.ReadUvarint(1) == 1
	}
	return stream, version, stream.Validate()
}

func encodeFlag(isSet bool) uint64 {
	if isSet {
		return 1
	}
	return 0
}
