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
	// copyBurstBytes fits two of the largest patch. A larger document counts as that many bytes.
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
		// A member can choose among many deltas, so all of them count as copies of one document.
		if byteCount := max(len(data), wire.CountDocumentBytes(message)); byteCount > 0 && !c.waitForCopy(crc32.ChecksumIEEE(data), byteCount) {
			return false
		}
	}
	return true
}

func (c *Conn) waitForCopy(checksum uint32, byteCount int) bool {
	ctx, cancel := c.BindContext(context.Background())
	defer cancel()
	key := documentCopy{c.remote.Member, checksum}
	return c.endpoint.documentCopies.WaitForTokens(ctx, key, min(byteCount, copyBurstBytes)) == nil
}
