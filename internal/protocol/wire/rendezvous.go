package wire

import "net/netip"

// The messages with which an origin or a public member stands in for the coordinators.
const (
	typeRendezvous Type = 170 + iota
	typeRendezvousAddress
)

func init() {
	register[Rendezvous](41 + maxContactBytes)
	register[RendezvousAddress](32)
}

// Rendezvous opens a session with a stand-in, and replaces the sender's listing there.
// CandidateRequest, Candidates and Signal then pass as with a coordinator.
type Rendezvous struct {
	Listing Listing `cbor:"1,keyasint"`
}

// RendezvousAddress answers each Rendezvous with the source address of its connection.
type RendezvousAddress struct {
	Address netip.Addr `cbor:"1,keyasint"`
}

// Type implements Message.
func (*Rendezvous) Type() Type { return typeRendezvous }

// Type implements Message.
func (*RendezvousAddress) Type() Type { return typeRendezvousAddress }
