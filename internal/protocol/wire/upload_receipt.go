package wire

const typeUploadReceipt Type = 172

func init() { register[UploadReceipt](32) }

// UploadReceipt is an origin's delay feedback for the blocks that a member uploads to it.
type UploadReceipt struct {
	// BlockCount counts the blocks of the connection. ArrivalMicroseconds is when the last arrived, by any steady clock. Both wrap.
	BlockCount          uint16 `cbor:"1,keyasint"`
	ArrivalMicroseconds uint32 `cbor:"2,keyasint"`
}

// Type implements Message.
func (*UploadReceipt) Type() Type { return typeUploadReceipt }
