package transport

import (
	"context"
	"hash/crc32"

	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/wire"
)

// A server sends documents and patches to whoever claims to lack them, a revoked member included, and
// pays for each copy from its budget. These limit the copies of one of them for one member.
const (
	copyBytesPerSecond = 2 << 10
	// copyBurstBytes fits four of the largest document, and two of the largest patch.
	copyBurstBytes = 256 << 10
)

// documentCopy identifies the contents too, so that a new document never waits for copies of an earlier one.
type documentCopy struct {
	member   identity.MemberID
	checksum uint32
}

// waitForDocumentCopies delays a server's messages while the member has had too many copies
// of a document among them. It reports false if the connection has ended meanwhile.
func (c *Conn) waitForDocumentCopies(messages []wire.Message) bool {
	if c.flow != nil || c.remote.Role != identity.RoleMember {
		return true
	}
	for _, message := range messages {
		var data []byte
		switch message := message.(type) {
		case *wire.Document:
			data = message.Data
		case *wire.Patch:
			data = message.Data
		}
		if len(data) > 0 && !c.waitForCopy(data) {
			return false
		}
	}
	return true
}

func (c *Conn) waitForCopy(data []byte) bool {
	ctx, cancel := c.BindContext(context.Background())
	defer cancel()
	key := documentCopy{c.remote.Member, crc32.ChecksumIEEE(data)}
	return c.endpoint.documentCopies.WaitForTokens(ctx, key, min(len(data), copyBurstBytes)) == nil
}
