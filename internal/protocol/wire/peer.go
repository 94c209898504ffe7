package wire

import (
	"encoding/binary"
	"math"

	"pollen/internal/protocol/manifest"
	"pollen/internal/protocol/merkle"
)

// The messages between two partners. docs/design/protocol.md describes their order.
const (
	typeHandshake = firstPeerType + iota
	typeHoldings
	typeRequest
	typeReject
	typeBlock
	typeClose
	typeConfirm
	typeSlowSync
)

const (
	// BlockSize is the size in bytes of every block but the last of a piece.
	BlockSize = merkle.BlockSize
	// maxProofBytes fits the block hashes of a 16 MiB piece and its path.
	maxProofBytes = 40 << 10
	// maxHoldingsBytes fits a bitmap of 32 million pieces.
	maxHoldingsBytes = 4<<20 + 64
)

func init() {
	register[Handshake](8 << 10)
	register[Holdings](maxHoldingsBytes)
	register[Request](3*binary.MaxVarintLen64 + 1 + binary.MaxVarintLen32)
	register[Reject](binary.MaxVarintLen64)
	register[Block](3*binary.MaxVarintLen64 + maxProofBytes + BlockSize)
	register[Confirm](binary.MaxVarintLen64)
	register[Close](64)
	register[SlowSync](64)
}

// Handshake opens a trading session. The initiator sends it first; the responder
// answers with its own Handshake, or with Close to refuse.
type Handshake struct {
	// Content is what the session's new swaps exchange.
	Content ContentID `cbor:"1,keyasint"`
	// Account is the sender's ledger record of the pair, empty for a new peer.
	Account []byte `cbor:"2,keyasint,omitempty"`
	// UploadRate is the sender's estimate in bytes per second, zero if unknown.
	UploadRate uint64 `cbor:"3,keyasint,omitempty"`
	// History is that of the ledger which holds Account.
	History LedgerHistory `cbor:"4,keyasint"`
	// IsUnverified is true while the sender cannot exclude a rollback of that ledger.
	IsUnverified bool `cbor:"5,keyasint,omitempty"`
	// IsUneven asks for a session of one uneven swap, whose donor is the initiator.
	IsUneven bool `cbor:"6,keyasint,omitempty"`
	// CanOmitPadding allows a Request with an OmittedSize, which releases up to 0.5.0 refuse.
	CanOmitPadding bool `cbor:"7,keyasint,omitempty"`
	// IsOftenRefused asks a member without a free slot to make room, because most others have refused the initiator.
	IsOftenRefused bool `cbor:"170,keyasint,omitempty"`
	// IsSearching asks a member without a free slot for its holdings, and for a slot if it has what the initiator waits for.
	IsSearching bool `cbor:"210,keyasint,omitempty"`
}

// Type implements Message.
func (*Handshake) Type() Type { return typeHandshake }

// Holdings announces which pieces the sender holds. The session's content
// defines the encoding of Data.
type Holdings struct {
	Data []byte
}

// Type implements Message.
func (*Holdings) Type() Type { return typeHoldings }

func (m *Holdings) appendPayload(buffer []byte) []byte { return append(buffer, m.Data...) }

func (m *Holdings) parsePayload(payload *Cursor) { m.Data = payload.ReadBytes(payload.Len()) }

// Request names the piece that the sender takes in swap number Sequence. The
// swap is agreed once both partners have sent a Request for it.
type Request struct {
	Sequence uint64
	Piece    PieceID
	// Received is the last swap whose piece the sender's ledger durably records
	// as received.
	Received uint64
	// IsUneven also requests the next two numbers, in which the sender takes no piece.
	IsUneven bool
	// IsDelta asks for a DeltaOffer before the piece's blocks.
	IsDelta bool
	// OmittedSize is the number of zeros at the end of the piece that its transfer leaves out.
	OmittedSize int
}

// The bits of a Request's flags, which are omitted if they are zero. flagOmission precedes OmittedSize.
const (
	flagUneven = 1 << iota
	flagDelta
	flagOmission
)

// Type implements Message.
func (*Request) Type() Type { return typeRequest }

func (m *Request) appendPayload(buffer []byte) []byte {
	buffer = AppendUvarints(buffer, m.Sequence, uint64(m.Piece), m.Received)
	var flags byte
	if m.IsUneven {
		flags |= flagUneven
	}
	if m.IsDelta {
		flags |= flagDelta
	}
	if m.OmittedSize > 0 {
		return AppendUvarints(append(buffer, flags|flagOmission), uint64(m.OmittedSize))
	}
	if flags != 0 {
		return append(buffer, flags)
	}
	return buffer
}

func (m *Request) parsePayload(payload *Cursor) {
	m.Sequence = payload.ReadUvarint(math.MaxUint64)
	m.Piece = PieceID(payload.ReadUvarint(math.MaxUint64))
	m.Received = payload.ReadUvarint(math.MaxUint64)
	var flags uint64
	if payload.Len() > 0 {
		flags = payload.ReadUvarint(flagUneven | flagDelta | flagOmission)
	}
	m.IsUneven, m.IsDelta, m.OmittedSize = flags&flagUneven != 0, flags&flagDelta != 0, 0
	if flags&flagOmission != 0 {
		m.OmittedSize = int(payload.ReadUvarint(manifest.MaxPieceSize))
	}
}

// Reject refuses the partner's Request for Sequence and every later one.
type Reject struct {
	Sequence uint64
}

// Type implements Message.
func (*Reject) Type() Type { return typeReject }

func (m *Reject) appendPayload(buffer []byte) []byte { return AppendUvarints(buffer, m.Sequence) }

func (m *Reject) parsePayload(payload *Cursor) { m.Sequence = payload.ReadUvarint(math.MaxUint64) }

// Confirm states that the sender's ledger durably records the agreement of swap
// number Sequence and of every earlier one.
type Confirm struct {
	Sequence uint64
}

// Type implements Message.
func (*Confirm) Type() Type { return typeConfirm }

func (m *Confirm) appendPayload(buffer []byte) []byte { return AppendUvarints(buffer, m.Sequence) }

func (m *Confirm) parsePayload(payload *Cursor) { m.Sequence = payload.ReadUvarint(math.MaxUint64) }

// Block carries part of the piece that the sender gives in swap number
// Sequence. The block with Index zero carries the piece's proof, unless a DeltaOffer has.
type Block struct {
	Sequence uint64
	Index    int
	Proof    []byte
	Data     []byte
	// OnCopied is not sent. Unless it is nil, Append calls it after copying Data, so that the
	// sender need not hold Data during a slow write.
	OnCopied func()
}

// Type implements Message.
func (*Block) Type() Type { return typeBlock }

// FrameSize returns the number of bytes that Append adds for the block.
func (m *Block) FrameSize() int {
	var fields [3 * binary.MaxVarintLen64]byte
	return frameHeaderBytes + len(m.appendFields(fields[:0])) + len(m.Proof) + len(m.Data)
}

func (m *Block) appendFields(buffer []byte) []byte {
	return AppendUvarints(buffer, m.Sequence, uint64(m.Index), uint64(len(m.Proof)))
}

func (m *Block) appendPayload(buffer []byte) []byte {
	if m.OnCopied != nil {
		defer m.OnCopied()
	}
	return append(append(m.appendFields(buffer), m.Proof...), m.Data...)
}

func (m *Block) parsePayload(payload *Cursor) {
	m.Sequence = payload.ReadUvarint(math.MaxUint64)
	m.Index = int(payload.ReadUvarint(math.MaxUint16))
	m.Proof = payload.ReadBytes(int(payload.ReadUvarint(maxProofBytes)))
	m.Data = payload.ReadBytes(payload.Len())
}

// Close states that the sender requests nothing more and has received every
// agreed piece. A session ends when both partners have sent it.
type Close struct {
	// Received has the same meaning as in Request.
	Received uint64 `cbor:"1,keyasint,omitempty"`
}

// Type implements Message.
func (*Close) Type() Type { return typeClose }

// SlowSync states that the sender's answers and blocks are waiting for its disk.
type SlowSync struct{}

// Type implements Message.
func (*SlowSync) Type() Type { return typeSlowSync }
