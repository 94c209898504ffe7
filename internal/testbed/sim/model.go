package sim

import "time"

// The parameters of what is modelled rather than executed. docs/testing/simulator.md gives their sources.
const (
	// payloadShare is the part of a member's uplink left after packet headers, acknowledgements,
	// TLS records, proofs, requests and announcements.
	payloadShare = 0.93
	// originPayloadShare is higher because an origin acknowledges and announces almost nothing.
	originPayloadShare = 0.95
	// queueingDelay is the one-way delay of a paced uplink's queue.
	queueingDelay = 20 * time.Millisecond
	// syncDelay is one write and sync of the store or the ledger.
	syncDelay = 3 * time.Millisecond

	// handshakeRoundTrips covers TCP, TLS and the exchange of holdings.
	handshakeRoundTrips = 3
	punchRoundTrips     = 2
	connectTimeout      = 5 * time.Second

	// Server egress in bytes.
	registrationBytes    = 3000
	introductionBytes    = 300
	acknowledgementBytes = 66

	// acknowledgementDivisor is the size of a rate probe divided by that of its acknowledgements.
	acknowledgementDivisor = 40
)
