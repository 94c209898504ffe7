package live

import (
	"bytes"
	"crypto/ed25519"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/merkle"
	"pollen/internal/protocol/wire"
)

const (
	// MaxSequence limits chunk sequence numbers and segment numbers.
	MaxSequence = 1<<48 - 1
	// MaxPieceCount limits the data and parity pieces of a chunk together.
	MaxPieceCount = 2 * MaxDataPieceCount

	headerDomain        = "live-chunk/1"
	maxSignedHeaderSize = 512
	// headerCacheSize exceeds the number of chunks that can be unexpired at once.
	headerCacheSize = 64
)

// Piece identifies one coded piece of one chunk.
type Piece struct {
	Sequence uint64
	Index    int
}

// EncodePieceID returns the number under which piece is traded.
func EncodePieceID(piece Piece) wire.PieceID {
	return wire.PieceID(piece.Sequence*MaxPieceCount + uint64(piece.Index))
}

// DecodePieceID is the inverse of EncodePieceID.
func DecodePieceID(id wire.PieceID) Piece {
	return Piece{Sequence: uint64(id / MaxPieceCount), Index: int(id % MaxPieceCount)}
}

// Header is what the feed signs for one chunk.
type Header struct {
	// Epoch is the Stream.Epoch on whose clock Published is measured.
	Epoch          uint64
	Sequence       uint64
	RenditionCount int
	// Segment numbers the chunks that carry media. A padding chunk states the
	// number of the next one.
	Segment uint64
	// Range ends with the latest numbered segment, and so states the identity of Segment. Fingerprint is
	// that of the segment's media at the encoder. It is zero unless it covers a modification time, because two runs can have equal bytes.
	Range       wire.SegmentRange
	Fingerprint uint32
	Published   time.Duration
	// Duration is the playing time of the media.
	Duration time.Duration
	// TargetDuration is the limit on Duration that playlists state, or zero if unknown.
	TargetDuration time.Duration
	// The data is InitSize bytes of fMP4 initialization section, MediaSize bytes
	// of media segment, TracksSize bytes of separate audio and subtitles, and random
	// bytes up to the end of the last data piece.
	InitSize, MediaSize, TracksSize int
	// IsDiscontinuity reports that the media does not continue the previous segment.
	IsDiscontinuity bool
	// IsLast marks the padding chunk that ends the stream.
	IsLast bool

	PieceSize int
	// PieceCount includes the parity pieces.
	DataPieceCount, PieceCount int
	Root                       merkle.Hash

	signed []byte
}

// IsPadding reports whether the chunk exists only to be traded.
func (h *Header) IsPadding() bool { return h.MediaSize == 0 }

// Signer returns the key of the feed that signed the header.
func (h *Header) Signer() identity.DeviceKey { return identity.ReadSigner(h.signed) }

// NextSegment returns the lowest segment number that is published after h.
func (h *Header) NextSegment() uint64 { return h.Segment + encodeFlag(!h.IsPadding()) }

func (h *Header) encodePayload() []byte {
	payload := append(wire.AppendUvarints(nil, h.Epoch, h.Sequence, h.Segment, uint64(h.Published), uint64(h.Duration),
		uint64(h.InitSize), uint64(h.MediaSize), encodeFlag(h.IsDiscontinuity), encodeFlag(h.IsLast),
		uint64(h.PieceSize), uint64(h.DataPieceCount)), h.Root[:]...)
	payload = wire.AppendUvarints(payload, uint64(h.TargetDuration/time.Second), uint64(h.RenditionCount), uint64(h.TracksSize), uint64(h.PieceCount-h.DataPieceCount))
	return appendRanges(wire.AppendUvarints(payload, uint64(h.Fingerprint)), h.Range)
}

func decodeHeader(payload []byte) (*Header, error) {
	cursor := wire.NewCursor(payload)
	h := &Header{
		Epoch:           cursor.ReadUvarint(MaxSequence),
		Sequence:        cursor.ReadUvarint(MaxSequence),
		Segment:         cursor.ReadUvarint(MaxSequence),
		Published:       time.Duration(cursor.ReadUvarint(math.MaxInt64 / 2)),
		Duration:        time.Duration(cursor.ReadUvarint(math.MaxInt64 / 2)),
		InitSize:        int(cursor.ReadUvarint(wire.MaxLiveChunkSize)),
		MediaSize:       int(cursor.ReadUvarint(wire.MaxLiveChunkSize)),
		IsDiscontinuity: cursor.ReadUvarint(1) == 1,
		IsLast:          cursor.ReadUvarint(1) == 1,
		PieceSize:       int(cursor.ReadUvarint(MaxPieceSize)),
		DataPieceCount:  int(cursor.ReadUvarint(MaxDataPieceCount)),
	}
	h.PieceCount = 2 * h.DataPieceCount
	copy(h.Root[:], cursor.ReadBytes(merkle.HashSize))
	if cursor.Len() > 0 { // A spool may hold headers that end here, or before one of the next two groups.
		h.TargetDuration = time.Duration(cursor.ReadUvarint(math.MaxUint16)) * time.Second
	}
	if cursor.Len() > 0 {
		h.RenditionCount, h.TracksSize = int(cursor.ReadUvarint(MaxRenditionCount)), int(cursor.ReadUvarint(wire.MaxLiveChunkSize))
		h.PieceCount = h.DataPieceCount + int(cursor.ReadUvarint(uint64(h.DataPieceCount)))
	}
	if cursor.Len() > 0 {
		h.Fingerprint = uint32(cursor.ReadUvarint(math.MaxUint32))
		if ranges := readRanges(cursor); len(ranges) > 0 {
			h.Range = ranges[0]
		}
	}
	if err := cursor.Finish(); err != nil {
		return nil, fmt.Errorf("chunk header: %w", err)
	}
	if size, capacity := h.InitSize+h.MediaSize+h.TracksSize, h.PieceSize*h.DataPieceCount; capacity == 0 || size > capacity {
		return nil, fmt.Errorf("chunk header: %d bytes do not fit %d pieces of %d", size, h.DataPieceCount, h.PieceSize)
	}
	return h, nil
}

// Verifier checks headers and pieces against the operator's key. It verifies
// the signature of a chunk once, not once per piece.
type Verifier struct {
	operatorKey ed25519.PublicKey

	mutex  sync.Mutex
	recent []*Header // newest first
}

// NewVerifier returns a Verifier that accepts the feeds which operatorKey certified.
func NewVerifier(operatorKey ed25519.PublicKey) *Verifier {
	return &Verifier{operatorKey: operatorKey}
}

// VerifyProof checks that proof belongs to piece id. The PieceVerifier aliases proof.
func (v *Verifier) VerifyProof(id wire.PieceID, proof []byte) (*Header, merkle.PieceVerifier, error) {
	cursor := wire.NewCursor(proof)
	header, err := v.verifyHeader(cursor.ReadBytes(int(cursor.ReadUvarint(maxSignedHeaderSize))))
	if err != nil {
		return nil, merkle.PieceVerifier{}, err
	}
	piece := DecodePieceID(id)
	if piece.Sequence != header.Sequence {
		return nil, merkle.PieceVerifier{}, fmt.Errorf("proof is for chunk %d, expected %d: %w", header.Sequence, piece.Sequence, merkle.ErrMismatch)
	}
	verifier, err := merkle.VerifyProof(header.Root, header.PieceCount, piece.Index, header.PieceSize, cursor.ReadBytes(cursor.Len()))
	return header, verifier, err
}

// VerifyPiece checks the proof and the data of piece.
func (v *Verifier) VerifyPiece(piece *wire.LivePiece) (*Header, error) {
	header, verifier, err := v.VerifyProof(piece.Piece, piece.Proof)
	if err != nil {
		return nil, err
	}
	return header, verifier.VerifyPiece(piece.Data)
}

func (v *Verifier) verifyHeader(signed []byte) (*Header, error) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	for _, header := range v.recent {
		if bytes.Equal(header.signed, signed) {
			return header, nil
		}
	}
	payload, err := identity.VerifyRole(v.operatorKey, identity.RoleFeed, headerDomain, signed)
	if err != nil {
		return nil, err
	}
	header, err := decodeHeader(payload)
	if err != nil {
		return nil, err
	}
	header.signed = slices.Clone(signed)
	v.recent = slices.Insert(v.recent[:min(len(v.recent), headerCacheSize-1)], 0, header)
	return header, nil
}
