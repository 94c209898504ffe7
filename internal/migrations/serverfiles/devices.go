package serverfiles

import (
	"github.com/fxamacker/cbor/v2"

	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/wire"
)

// ConvertDeviceRecord returns a coordinator's wire.DeviceRecord of format 1 in the current format, or false for any other data.
// Format 1 has only the first six fields, so its position may be that of a change.
func ConvertDeviceRecord(encoded []byte) (converted []byte, isConverted bool) {
	const arrayOfSix = 0x86 // the first byte in CBOR
	var former struct {
		_                  struct{} `cbor:",toarray"`
		Member             identity.MemberID
		Generation         uint64
		Position           wire.LedgerPosition
		PositionGeneration uint64
		IsFinal            bool
		Takeover           cbor.RawMessage
	}
	if len(encoded) == 0 || encoded[0] != arrayOfSix || cbor.Unmarshal(encoded, &former) != nil {
		return nil, false
	}
	converted, err := cbor.Marshal(wire.DeviceRecord{
		Member: former.Member, Generation: former.Generation, IsFinal: former.IsFinal,
		Position: former.Position, LastChange: former.Position, PositionGeneration: former.PositionGeneration,
	})
	return converted, err == nil
}
