package wire

// The messages by which servers and the operator's commands copy the change log. Package catalogsync describes their order.
const (
	typeLogPull = typeDialBack + 8 + iota
	typeLogOffer
	typeLogRequest
	typeLogPart
	typeLogReceipt
)

// MaxLogPartSize limits LogPart.Data, in bytes.
const MaxLogPartSize = 4 << 10

func init() {
	register[LogPull](16)
	register[LogOffer](512)
	register[LogRequest](1024)
	register[LogPart](MaxLogPartSize + 16)
	register[LogReceipt](16)
}

// LogStamp names an entry of the change log.
type LogStamp struct {
	_     struct{} `cbor:",toarray"`
	Epoch uint32
	Index uint32
	ID    uint64
}

// LogPull asks for a LogOffer.
type LogPull struct{}

// Type implements Message.
func (*LogPull) Type() Type { return typeLogPull }

// LogOffer states the last entry of each branch that the sender has.
type LogOffer struct {
	Heads []LogStamp `cbor:"1,keyasint,omitempty"`
	// IsMetered means that the sender pays for the transfer, so the receiver declines a branch that is already arriving.
	IsMetered bool `cbor:"2,keyasint,omitempty"`
}

// Type implements Message.
func (*LogOffer) Type() Type { return typeLogOffer }

// LogRequest answers LogOffer.
type LogRequest struct {
	// Missing selects from the offered heads, and Heads are those of the sender.
	Missing []LogStamp `cbor:"1,keyasint,omitempty"`
	Heads   []LogStamp `cbor:"2,keyasint,omitempty"`
	// ReadsAmendmentDeltas is false in version 0.5.0, which passes only whole amendments on to members.
	ReadsAmendmentDeltas bool `cbor:"3,keyasint,omitempty"`
}

// Type implements Message.
func (*LogRequest) Type() Type { return typeLogRequest }

// LogPart is a part of the delta of one requested branch.
type LogPart struct {
	Data   []byte `cbor:"1,keyasint"`
	IsLast bool   `cbor:"2,keyasint,omitempty"`
}

// Type implements Message.
func (*LogPart) Type() Type { return typeLogPart }

// LogReceipt ends a transfer: the requested branches are in force at its sender.
type LogReceipt struct {
	// IsUnsaved means that the sender would forget them in a restart.
	IsUnsaved bool `cbor:"1,keyasint,omitempty"`
}

// Type implements Message.
func (*LogReceipt) Type() Type { return typeLogReceipt }
