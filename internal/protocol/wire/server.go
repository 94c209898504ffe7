package wire

import "fmt"

// The messages by which a server leases a part of the operator's egress total from the
// first origin. They are the last of the origin's types. Package egress describes them.
const (
	typeLeaseRequest = firstLiveType - 2 + iota
	typeLeaseResponse
)

// MaxOtherAccountCount is the most entries in OtherSentBytes.
const MaxOtherAccountCount = 16

// typeOriginRestart is a control type.
const typeOriginRestart = typeUnevenTerms - 1

func init() {
	register[OriginRestart](16)
	register[LeaseRequest](512)
	register[LeaseResponse](64)
}

// ServerStatus is what a server process tells other servers and the operator's commands about itself.
type ServerStatus struct {
	// Problem is why the process is not ready.
	Problem string `cbor:"1,keyasint,omitempty"`
	// LiveAlert describes a fault of the live stream's broadcaster.
	LiveAlert string `cbor:"2,keyasint,omitempty"`
	// Account is the ID of the process's egress account, and SentBytes its count.
	Account   string `cbor:"3,keyasint,omitempty"`
	SentBytes int64  `cbor:"4,keyasint,omitempty"`
	// SessionCount is the number of members that are connected to the process's origin.
	SessionCount int `cbor:"5,keyasint,omitempty"`
	// IsCatalogUnsaved means that the process would forget its newest catalog in a restart.
	IsCatalogUnsaved bool `cbor:"9,keyasint,omitempty"`
	// AssistBytes is what the process's origin has spent of the assist limit, across restarts.
	AssistBytes int64 `cbor:"11,keyasint,omitempty"`
	// OtherAssistBytes has, by name, the AssistBytes that the process has recorded of each origin, also of removed ones.
	// Under catalog.EgressStart.FormatBaselineKey it has their sum as of that statement.
	OtherAssistBytes map[string]int64 `cbor:"13,keyasint,omitempty"`
	// OtherSentBytes has, by account, the SentBytes that the process has recorded of other servers before a total, also of removed ones.
	OtherSentBytes map[string]int64 `cbor:"19,keyasint,omitempty"`
	// GrantedSentBytes is what the first origin has counted against the total for other servers, also for removed ones.
	GrantedSentBytes int64 `cbor:"24,keyasint,omitempty"`
	// OriginName is the name under which the process's origin runs.
	OriginName string `cbor:"18,keyasint,omitempty"`
	// ProcessID is random. By it a server recognizes its own answer.
	ProcessID uint64 `cbor:"12,keyasint,omitempty"`
	// UnassignedBytes is the part of each pack's first copy that the process's origin has yet to send.
	UnassignedBytes map[ContentID]int64 `cbor:"17,keyasint,omitempty"`
	// LargeSwarms has the packs of which the process's origin alone has so many members that each connects to only one origin.
	LargeSwarms []ContentID `cbor:"25,keyasint,omitempty"`
	// LogHeads has the last entry of each branch in the process's copy of the change log.
	LogHeads []LogStamp `cbor:"70,keyasint,omitempty"`
	// Time is the process's clock, in Unix seconds. Zero means unknown.
	Time int64 `cbor:"16,keyasint,omitempty"`
}

// OriginRestart tells a member that another process now answers for an origin, so that an idle connection to it may be half-open.
type OriginRestart struct{}

// Type implements Message.
func (*OriginRestart) Type() Type { return typeOriginRestart }

// LeaseRequest replaces the sender's lease with Fraction of what is left of the total.
type LeaseRequest struct {
	// Total and Limit are the account ID and the total in the sender's catalog.
	Total string `cbor:"1,keyasint"`
	Limit int64  `cbor:"2,keyasint"`
	// Offset is catalog.EgressStart.ComputeOffset in that catalog.
	Offset int64 `cbor:"100,keyasint,omitempty"`
	// Account is the ID of the sender's account.
	Account string `cbor:"3,keyasint"`
	// Sequence increases with every request. GrantedSequence is that of the last one that was granted.
	Sequence        uint64 `cbor:"4,keyasint"`
	GrantedSequence uint64 `cbor:"5,keyasint,omitempty"`
	// SentBytes is the sender's count, which stays below Ceiling unless the response raises that.
	SentBytes int64   `cbor:"6,keyasint,omitempty"`
	Ceiling   int64   `cbor:"7,keyasint,omitempty"`
	Fraction  float64 `cbor:"8,keyasint,omitempty"`
	// ConvertedAddress is the address under which the sender counted its share of a total that names no account.
	ConvertedAddress string `cbor:"9,keyasint,omitempty"`
	// OtherSentBytes is that of ServerStatus.
	OtherSentBytes map[string]int64 `cbor:"10,keyasint,omitempty"`
	// AddressChecksums has the CRC-32 of the catalog's addresses of the sender's origin and coordinator.
	AddressChecksums []uint32 `cbor:"11,keyasint,omitempty"`
}

// Type implements Message.
func (*LeaseRequest) Type() Type { return typeLeaseRequest }

// Validate returns an error that wraps ErrMalformed if a field is out of range.
func (m *LeaseRequest) Validate() error {
	if min(m.SentBytes, m.Ceiling, m.Limit) >= 0 && m.Fraction >= 0 && m.Fraction <= 1 {
		return nil
	}
	return fmt.Errorf("%w: lease request %+v has a field out of range", ErrMalformed, *m)
}

// LeaseResponse answers LeaseRequest.
type LeaseResponse struct {
	// Ceiling is the count up to which the requester may send, under a total of Limit.
	Ceiling int64 `cbor:"1,keyasint,omitempty"`
	Limit   int64 `cbor:"2,keyasint,omitempty"`
	// UnleasedBytes is what is left of the total.
	UnleasedBytes int64 `cbor:"3,keyasint,omitempty"`
	// HasOtherTotal refuses a request whose Total the sender does not keep, and IsRepeated
	// one whose Sequence it has seen before.
	HasOtherTotal bool `cbor:"4,keyasint,omitempty"`
	IsRepeated    bool `cbor:"5,keyasint,omitempty"`
}

// Type implements Message.
func (*LeaseResponse) Type() Type { return typeLeaseResponse }
