package wire

import (
	"encoding/binary"
	"fmt"
	"net/netip"

	"pollen/internal/protocol/identity"
)

// SearchStep is a step in the negotiation of a port search.
type SearchStep uint8

// A Symmetric member requests a search, and a Punchable one accepts or refuses it.
const (
	SearchRequested SearchStep = iota
	SearchAccepted
	SearchRefused
)

// PortSearch is the part of a Signal that negotiates a port search.
type PortSearch struct {
	Step SearchStep `cbor:"1,keyasint,omitempty"`
	// Port is the sender's external UDP port. In a request it is the first of PortCount ports to probe.
	Port      uint16 `cbor:"2,keyasint,omitempty"`
	PortCount uint16 `cbor:"4,keyasint,omitempty"`
	// Proof names the only IP address to which the receiver sends datagrams. A refusal has none.
	Proof AddressProof `cbor:"3,keyasint,omitempty"`
}

func (m *Signal) checkFieldSizes() error {
	if m.Search != nil && len(m.Search.Proof) > maxAddressProofBytes {
		return fmt.Errorf("the address proof has %d bytes, limit %d", len(m.Search.Proof), maxAddressProofBytes)
	}
	return nil
}

const (
	addressProofDomain   = "address/1"
	maxAddressProofBytes = 192
)

// AddressProof is a coordinator's signed statement that a member has connected from an
// IP address. Its payload is the member number (4 bytes) and the address (4 or 16).
type AddressProof []byte

// SignAddress returns the proof that coordinator has observed member at address.
func SignAddress(coordinator *identity.Identity, member identity.MemberID, address netip.Addr) AddressProof {
	return coordinator.Sign(addressProofDomain, append(binary.BigEndian.AppendUint32(nil, uint32(member)), address.AsSlice()...))
}

// VerifyAddress returns the address at which a coordinator of verifier's operator has observed member.
func (p AddressProof) VerifyAddress(verifier *identity.Identity, member identity.MemberID) (netip.Addr, error) {
	payload, err := identity.VerifyRole(verifier.OperatorKey(), identity.RoleCoordinator, addressProofDomain, p)
	if err != nil {
		return netip.Addr{}, fmt.Errorf("verify the address of member %d: %w", member, err)
	}
	address, isValid := netip.AddrFromSlice(payload[min(len(payload), 4):])
	if !isValid || binary.BigEndian.Uint32(payload) != uint32(member) {
		return netip.Addr{}, fmt.Errorf("%w: the address proof is not that of member %d", ErrMalformed, member)
	}
	return address, nil
}
