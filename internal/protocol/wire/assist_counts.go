package wire

import "pollen/internal/protocol/identity"

// The messages by which an origin copies what another knows of each member's assist, and relays claims to it.
const (
	typeAssistCountsRequest Type = 208 + iota
	typeAssistCounts
	typeAssistClaims
)

// MaxAssistPageLength is the most entries in AssistCounts.ByteCounts.
const MaxAssistPageLength = 2048

// MaxAssistClaimCount is the most entries in AssistClaims.Claims.
const MaxAssistClaimCount = 128

func init() {
	register[AssistClaims](4 << 10)
	register[AssistCountsRequest](16)
	register[AssistCounts](32 << 10)
}

// AssistCountsRequest opens a connection. The answer is at least one AssistCounts for each served pack, and then one with IsLast.
type AssistCountsRequest struct{}

// Type implements Message.
func (*AssistCountsRequest) Type() Type { return typeAssistCountsRequest }

// AssistCounts has the assist that members have received of the pack called Pack, in any version and from any origin.
type AssistCounts struct {
	Pack       string                      `cbor:"1,keyasint,omitempty"`
	ByteCounts map[identity.MemberID]int64 `cbor:"2,keyasint,omitempty"`
	// IsAssisting reports that the sender may still raise those counts.
	IsAssisting bool `cbor:"3,keyasint,omitempty"`
	// IsLast marks a message that has only AssistBytes, which is that of ServerStatus.
	IsLast      bool  `cbor:"4,keyasint,omitempty"`
	AssistBytes int64 `cbor:"5,keyasint,omitempty"`
}

// Type implements Message.
func (*AssistCounts) Type() Type { return typeAssistCounts }

// AssistClaims opens a connection to the origin that assists. Its answer, of the same type, has the claims that the sender may serve.
type AssistClaims struct {
	Content ContentID     `cbor:"1,keyasint"`
	Claims  []AssistClaim `cbor:"2,keyasint,omitempty"`
}

// AssistClaim is superseed.Claim.
type AssistClaim struct {
	Member             identity.MemberID `cbor:"1,keyasint"`
	Shortfall          int               `cbor:"2,keyasint"`
	ConfirmedShortfall int               `cbor:"3,keyasint,omitempty"`
	BatchCount         int               `cbor:"4,keyasint"`
}

// Type implements Message.
func (*AssistClaims) Type() Type { return typeAssistClaims }
