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
	// lossWindowBytes, divided by the square root of the loss probability, is the mean congestion window.
	lossWindowBytes = 1.22 * 1448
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
	// A list of donors or recipients has the headers of a packet, a TLS record and a frame. A contact in it has
	// a three-byte member number, an IPv4 address and two ports.
	messageBytes        = 104
	compactContactBytes = 13
	ticketBytes         = 190
	// forwardedDeliveryBytes includes a share of the packet's headers.
	forwardedDeliveryBytes = 25

	// handshakeBytes is what each side of a new session sends, apart from its bitmap.
	handshakeBytes = 5000
)
