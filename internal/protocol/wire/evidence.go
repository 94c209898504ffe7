package wire

import (
	"bytes"
	"fmt"

	"pollen/internal/protocol/identity"
)

// MaxDeliveryCount is the most entries in one DeliveryReport.
const MaxDeliveryCount = 1024

const shortfallTicketDomain = "shortfall/1"

func init() {
	register[DeliveryReport](32 + 16*MaxDeliveryCount)
	register[ShortfallTicket](256)
}

// DeliveryReport states what a member's partners have sent it since its previous one. A coordinator
// checks their claims of need against it, and forwards the entries about another coordinator's members.
type DeliveryReport struct {
	Content    ContentID  `cbor:"1,keyasint"`
	Deliveries []Delivery `cbor:"2,keyasint,omitempty"`
}

// Delivery is the verified payload from one partner, without the extra pieces of a donor.
type Delivery struct {
	_         struct{} `cbor:",toarray"`
	Partner   identity.MemberID
	ByteCount int64
	// IsUneven is set if Partner gets extra pieces in return.
	IsUneven bool
}

// Type implements Message.
func (*DeliveryReport) Type() Type { return typeDeliveryReport }

func (m *DeliveryReport) checkFieldSizes() error {
	if len(m.Deliveries) > MaxDeliveryCount {
		return fmt.Errorf("%d deliveries, limit %d", len(m.Deliveries), MaxDeliveryCount)
	}
	return nil
}

// ShortfallTicket is a coordinator's statement to the origins that a member's swaps will leave
// PieceCount pieces missing at the deadline. The zero value is no ticket.
type ShortfallTicket struct {
	PieceCount int    `cbor:"1,keyasint,omitempty"`
	Proof      []byte `cbor:"2,keyasint,omitempty"`
}

// Type implements Message.
func (*ShortfallTicket) Type() Type { return typeShortfallTicket }

// SignShortfall returns the ticket of member for pieceCount pieces of content.
func SignShortfall(coordinator *identity.Identity, member identity.MemberID, content ContentID, pieceCount int) *ShortfallTicket {
	ticket := &ShortfallTicket{PieceCount: pieceCount}
	ticket.Proof = coordinator.Sign(shortfallTicketDomain, ticket.buildPayload(member, content))
	return ticket
}

// Verify returns an error unless a coordinator of verifier's operator has signed t for member and content.
func (t *ShortfallTicket) Verify(verifier *identity.Identity, member identity.MemberID, content ContentID) error {
	payload, err := identity.VerifyRole(verifier.OperatorKey(), identity.RoleCoordinator, shortfallTicketDomain, t.Proof)
	if err == nil && !bytes.Equal(payload, t.buildPayload(member, content)) {
		return fmt.Errorf("%w: the ticket is not that of member %d for %d pieces of content %d", ErrMalformed, member, t.PieceCount, content)
	}
	return err
}

func (t *ShortfallTicket) buildPayload(member identity.MemberID, content ContentID) []byte {
	return AppendUvarints(nil, uint64(member), uint64(content), uint64(t.PieceCount))
}
