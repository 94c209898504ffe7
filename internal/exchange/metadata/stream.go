package metadata

import (
	"crypto/ed25519"
	"math"

	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/wire"
)

const streamDomain = "stream-announcement/1"

// SignStream returns the document with which feed announces a live stream. A
// higher version replaces a lower one. Package live defines payload.
func SignStream(feed *identity.Identity, version uint64, payload []byte) *wire.Document {
	data := feed.Sign(streamDomain, append(wire.AppendUvarints(nil, version), payload...))
	return &wire.Document{Kind: wire.StreamDocument, Data: data}
}

func verifyStream(operatorKey ed25519.PublicKey, data []byte) (version uint64, payload []byte, err error) {
	signed, err := identity.VerifyRole(operatorKey, identity.RoleFeed, streamDomain, data)
	if err != nil {
		return 0, nil, err
	}
	cursor := wire.NewCursor(signed)
	version = cursor.ReadUvarint(math.MaxUint64)
	payload = cursor.ReadBytes(cursor.Len())
	return version, payload, cursor.Finish()
}
