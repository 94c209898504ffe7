package wire

import (
	"math"

	"pollen/internal/protocol/identity"
)

// MaxSharedRecipientCount is the most entries in one SharedRecipients message.
const MaxSharedRecipientCount = 1024

func init() {
	register[SharedRecipients](32 + MaxSharedRecipientCount*(32+maxContactBytes))
	register[RelayedIntroductions](48 + MaxUnevenIntroductionCount*maxContactBytes)
}

// SharedRecipients asks another coordinator to introduce its donors to these members of the sender. The sender
// repeats it in each round.
type SharedRecipients struct {
	Content    ContentID
	Recipients []SharedRecipient
}

// SharedRecipient has the checked terms of a recipient, without their Content.
type SharedRecipient struct {
	Contact Contact
	Terms   UnevenTerms
}

// Type implements Message.
func (*SharedRecipients) Type() Type { return typeSharedRecipients }

func (m *SharedRecipients) appendPayload(buffer []byte) []byte {
	buffer = AppendUvarints(buffer, uint64(m.Content), uint64(len(m.Recipients)))
	for _, recipient := range m.Recipients {
		terms := recipient.Terms
		buffer = AppendUvarints(appendCompactContact(buffer, recipient.Contact), uint64(terms.Shortfall), uint64(terms.HourlyCount), uint64(terms.Priority))
	}
	return buffer
}

func (m *SharedRecipients) parsePayload(payload *Cursor) {
	*m = SharedRecipients{Content: ContentID(payload.ReadUvarint(math.MaxUint64))}
	readCount := func() uint32 { return uint32(payload.ReadUvarint(math.MaxUint32)) }
	for range payload.ReadUvarint(uint64(min(MaxSharedRecipientCount, payload.Len()))) {
		contact := readCompactContact(payload)
		m.Recipients = append(m.Recipients, SharedRecipient{contact, UnevenTerms{Shortfall: readCount(), HourlyCount: readCount(), Priority: readCount()}})
	}
}

// RelayedIntroductions asks the coordinator that has shared Recipient to pass Introductions on to it.
type RelayedIntroductions struct {
	Recipient     identity.MemberID
	Introductions UnevenIntroductions
}

// Type implements Message.
func (*RelayedIntroductions) Type() Type { return typeRelayedIntroductions }

func (m *RelayedIntroductions) appendPayload(buffer []byte) []byte {
	return m.Introductions.appendPayload(AppendUvarints(buffer, uint64(m.Recipient)))
}

func (m *RelayedIntroductions) parsePayload(payload *Cursor) {
	m.Recipient = identity.MemberID(payload.ReadUvarint(math.MaxUint32))
	m.Introductions.parsePayload(payload)
}
