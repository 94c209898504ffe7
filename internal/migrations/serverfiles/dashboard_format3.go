package serverfiles

import (
	"math"

	"github.com/fxamacker/cbor/v2"

	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/manifest"
	"pollen/internal/protocol/wire"
)

var stateDecoder, _ = cbor.DecOptions{MaxMapPairs: math.MaxInt32}.DecMode()

// dashboardState has the fields of format 3 that a conversion sets. The package dashboard documents these
// types under the same names. A pair of numbers is a range of Unix seconds, or a time and a value.
type dashboardState struct {
	unchangedFields
	FormatVersion int                                 `cbor:"1,keyasint"`
	Members       map[identity.MemberID]*memberRecord `cbor:"30,keyasint"`
	Deadlines     map[uint32]*deadlineRecord          `cbor:"31,keyasint"`
	Coverage      struct {
		Gaps    [][2]int64              `cbor:"1,keyasint"`
		Sources map[string]sourceRecord `cbor:"2,keyasint"`
	} `cbor:"32,keyasint"`
	Clock struct {
		_             struct{} `cbor:",toarray"`
		Milli, Uptime int64
		BootID        string
	} `cbor:"34,keyasint"`
}

// unchangedFields are the same in formats 1 to 3.
type unchangedFields struct {
	EgressCurve [][2]int64      `cbor:"4,keyasint,omitempty"`
	Releases    cbor.RawMessage `cbor:"6,keyasint,omitempty"`
	OtherEgress cbor.RawMessage `cbor:"11,keyasint,omitempty"`
	Successors  cbor.RawMessage `cbor:"16,keyasint,omitempty"`
}

type sourceRecord struct {
	Time int64 `cbor:"1,keyasint"`
}

type memberRecord struct {
	Report        wire.Report             `cbor:"1,keyasint"`
	Periods       map[uint32][]keptPeriod `cbor:"2,keyasint,omitempty"`
	Reachability  wire.Reachability       `cbor:"3,keyasint"`
	JoinTime      int64                   `cbor:"4,keyasint"`
	LastSeen      int64                   `cbor:"5,keyasint"`
	ReportedMilli int64                   `cbor:"6,keyasint"`
	Absence       [2]int64                `cbor:"7,keyasint"`
}

type keptPeriod struct {
	wire.Period
	IsContinued bool `cbor:"20,keyasint"`
}

type deadlineRecord struct {
	Deadline int64          `cbor:"1,keyasint"`
	Before   *deadlineTerms `cbor:"2,keyasint,omitempty"`
	After    *deadlineTerms `cbor:"3,keyasint,omitempty"`
}

type deadlineTerms struct {
	Sequence  uint64                       `cbor:"1,keyasint"`
	Deadline  int64                        `cbor:"2,keyasint"`
	Version   uint64                       `cbor:"3,keyasint"`
	Content   wire.ContentID               `cbor:"4,keyasint"`
	Audience  catalog.MemberSet            `cbor:"5,keyasint"`
	Takedowns map[uint32][]manifest.Digest `cbor:"6,keyasint,omitempty"`
}
