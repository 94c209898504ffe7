package wire

// The types that package transport handles itself.
const (
	typeReserved Type = 0 // This byte starts a pacing stamp.
	typeDialBack Type = 128
)

func init() { register[DialBack](32) }

// DialBack asks a coordinator to connect to Port at the sender's own source
// address, write Token and close.
type DialBack struct {
	Port  uint16  `cbor:"1,keyasint"`
	Token [5]byte `cbor:"2,keyasint"`
}

// Type implements Message.
func (*DialBack) Type() Type { return typeDialBack }
