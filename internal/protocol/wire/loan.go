package wire

import "fmt"

// The messages by which a coordinator and an origin lend each other parts of the budget. Package loan describes them.
const (
	typeLoanLink Type = 205 + iota
	typeLoanRequest
	typeLoanResponse
)

// LoanShareScale is the value of a share that is all of an origin's rate.
const LoanShareScale = 1_000_000

func init() {
	register[LoanLink](512)
	register[LoanRequest](32)
	register[LoanResponse](32)
}

// LoanLink opens the connection of the coordinator at Address. Its LoanResponse grants nothing.
// An origin that dials sends one first, with its own address.
type LoanLink struct {
	Address string `cbor:"1,keyasint"`
}

// Type implements Message.
func (*LoanLink) Type() Type { return typeLoanLink }

// LoanRequest promises that the coordinator uses at most UsedShare of the origin's rate, or what the response grants.
type LoanRequest struct {
	UsedShare      uint32 `cbor:"1,keyasint"`
	RequestedShare uint32 `cbor:"2,keyasint"`
}

// Type implements Message.
func (*LoanRequest) Type() Type { return typeLoanRequest }

// Validate returns an error that wraps ErrMalformed unless UsedShare ≤ RequestedShare ≤ LoanShareScale.
func (m *LoanRequest) Validate() error {
	if m.UsedShare > m.RequestedShare || m.RequestedShare > LoanShareScale {
		return fmt.Errorf("%w: a loan request uses %d and requests %d of %d", ErrMalformed, m.UsedShare, m.RequestedShare, LoanShareScale)
	}
	return nil
}

// LoanResponse answers LoanLink and LoanRequest.
type LoanResponse struct {
	GrantedShare uint32 `cbor:"1,keyasint"`
	// OriginRate is the origin's part of the budget before any loan, in bytes per second.
	OriginRate int64 `cbor:"2,keyasint"`
}

// Type implements Message.
func (*LoanResponse) Type() Type { return typeLoanResponse }
