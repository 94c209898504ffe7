package wire

import (
	"encoding/binary"
	"math"

	"pollen/internal/protocol/delta"
	"pollen/internal/protocol/manifest"
)

// The messages that precede a delta transfer from a partner or an origin. docs/design/corrections.md describes their order.
const (
	typeDeltaOffer Type = 190 + iota
	typeDeltaReply
)

const fingerprintValueBytes = 4

func init() {
	register[DeltaOffer](3*binary.MaxVarintLen64 + maxProofBytes + delta.MaxFingerprintCount*(binary.MaxVarintLen32+fingerprintValueBytes))
	register[DeltaReply](2 * binary.MaxVarintLen64)
}

// DeltaOffer describes a piece whose blocks follow the DeltaReply, without a proof.
type DeltaOffer struct {
	// Transfer is the number of the swap or, from an origin, the index of the piece.
	Transfer     uint64
	Proof        []byte
	Fingerprints []delta.Fingerprint // ascending
}

// Type implements Message.
func (*DeltaOffer) Type() Type { return typeDeltaOffer }

func (m *DeltaOffer) appendPayload(buffer []byte) []byte {
	buffer = append(AppendUvarints(buffer, m.Transfer, uint64(len(m.Proof))), m.Proof...)
	buffer = AppendUvarints(buffer, uint64(len(m.Fingerprints)))
	offset := 0
	for _, fingerprint := range m.Fingerprints {
		buffer = binary.LittleEndian.AppendUint32(AppendUvarints(buffer, uint64(fingerprint.Offset-offset)), fingerprint.Value)
		offset = fingerprint.Offset
	}
	return buffer
}

func (m *DeltaOffer) parsePayload(payload *Cursor) {
	m.Transfer = payload.ReadUvarint(math.MaxUint64)
	m.Proof, m.Fingerprints = payload.ReadBytes(int(payload.ReadUvarint(maxProofBytes))), nil
	offset := 0
	for range payload.ReadUvarint(delta.MaxFingerprintCount) {
		offset += int(payload.ReadUvarint(uint64(manifest.MaxPieceSize - offset)))
		if value := payload.ReadBytes(fingerprintValueBytes); value != nil {
			m.Fingerprints = append(m.Fingerprints, delta.Fingerprint{Offset: offset, Value: binary.LittleEndian.Uint32(value)})
		}
	}
}

// DeltaReply answers a DeltaOffer. Each block of Local is then sent as a Block without data.
type DeltaReply struct {
	Transfer uint64
	Local    delta.BlockSet
}

// Type implements Message.
func (*DeltaReply) Type() Type { return typeDeltaReply }

func (m *DeltaReply) appendPayload(buffer []byte) []byte {
	return AppendUvarints(buffer, m.Transfer, uint64(m.Local))
}

func (m *DeltaReply) parsePayload(payload *Cursor) {
	m.Transfer, m.Local = payload.ReadUvarint(math.MaxUint64), delta.BlockSet(payload.ReadUvarint(math.MaxUint64))
}
