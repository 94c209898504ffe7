package wire

import (
	"time"

	"pollen/internal/protocol/merkle"
)

const (
	typeSeedRequest Type = 221 + iota
	typeSeed
	typeSeedTime
)

func init() {
	register[SeedRequest](64)
	register[SeedTime](64)
	register[Seed](maxProofBytes + merkle.FragmentSize + 64)
}

// The PieceID of a fragment has fragmentTag in its top byte, then the piece index, and the fragment's index in its low 16 bits.
const fragmentTag, fragmentTagShift, fragmentIndexBits = 0xfe, 56, 16

// NewFragmentID returns the PieceID of fragment index of a pack's piece.
func NewFragmentID(piece, index int) PieceID {
	return fragmentTag<<fragmentTagShift | PieceID(piece)<<fragmentIndexBits | PieceID(index)
}

// IsFragment reports whether id is a result of NewFragmentID.
func (id PieceID) IsFragment() bool { return id>>fragmentTagShift == fragmentTag }

// SplitFragment returns the arguments of NewFragmentID.
func (id PieceID) SplitFragment() (piece, index int) {
	return (id % (1 << fragmentTagShift) >> fragmentIndexBits).PackIndex(), int(id % (1 << fragmentIndexBits))
}

// SeedTime answers the first PackDemand of a session that IsBartering.
type SeedTime struct {
	// Delay is the time until the member should start its entry swaps.
	Delay time.Duration `cbor:"1,keyasint,omitempty"`
}

// Type implements Message.
func (*SeedTime) Type() Type { return typeSeedTime }

// SeedRequest asks an origin for the first fragment of Piece, with which a member starts its entry swaps.
type SeedRequest struct {
	Content ContentID `cbor:"1,keyasint"`
	Piece   int       `cbor:"2,keyasint"`
}

// Seed answers a SeedRequest, and ends the connection. Without Data, the origin cannot send that piece at present.
type Seed struct {
	Proof []byte `cbor:"1,keyasint,omitempty"`
	Data  []byte `cbor:"2,keyasint,omitempty"`
	// IsRefused means that the member gets no further seed.
	IsRefused bool `cbor:"3,keyasint,omitempty"`
}

// Type implements Message.
func (*SeedRequest) Type() Type { return typeSeedRequest }

// Type implements Message.
func (*Seed) Type() Type { return typeSeed }
