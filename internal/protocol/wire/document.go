package wire

import (
	"time"

	"pollen/internal/protocol/revision"
)

// The messages that spare a node the parts of a Document that it has. docs/design/documents.md describes their order.
const (
	typeDocumentUpdate Type = 213 + iota
	typeDocumentVersions
	typeDocumentOffer
	typeDocumentRequest
)

const (
	// MaxDocumentBytes limits Document.Data.
	MaxDocumentBytes = 4 << 20
	// MaxPushBytes is the most of a catalog and keys that a node sends unasked. With every header that is under 1 kB.
	MaxPushBytes = 800
	// MaxSourceCount limits DocumentOffer.Sources.
	MaxSourceCount = 3
	// MaxDigestCount limits Document.Digests.
	MaxDigestCount = 16

	// A source may take sourceDelay, and a second for each minSourceRate bytes.
	sourceDelay   = 5 * time.Second
	minSourceRate = 32 << 10
)

func init() {
	register[Document](48 + 9*MaxDigestCount + MaxDocumentBytes)
	register[DocumentUpdate](64 + 2*MaxDocumentBytes)
	register[DocumentVersions](64)
	register[DocumentOffer](64 + MaxSourceCount*maxContactBytes)
	register[DocumentRequest](16)
}

// Document carries a signed document, in any direction.
type Document struct {
	Kind DocumentKind `cbor:"1,keyasint"`
	Data []byte       `cbor:"2,keyasint"`
	// Digests has those of catalogs and key sets that the sender holds. If IsOffered, the
	// first stands for Data, which a server that has not seen it asks for by a DocumentRequest.
	Digests   []revision.Digest `cbor:"232,keyasint,omitempty"`
	IsOffered bool              `cbor:"233,keyasint,omitempty"`
	// IsSentinel is that of RegisterResponse, in the answer to a request for keys.
	IsSentinel bool `cbor:"234,keyasint,omitempty"`
	// StorageSequence is set by a command that has just read the change log's storage, to the sequence of its catalog.
	StorageSequence uint64 `cbor:"235,keyasint,omitempty"`
}

// DocumentRequest answers a Document that IsOffered.
type DocumentRequest struct {
	Digest revision.Digest `cbor:"1,keyasint"`
}

// DocumentUpdate replaces Documents of which at least one is a delta. The receiver stops at a part that it cannot apply,
// so that it gets no key before the catalog.
type DocumentUpdate struct {
	Parts []DocumentPart `cbor:"1,keyasint"`
}

// DocumentPart is one document of a DocumentUpdate.
type DocumentPart struct {
	_       struct{} `cbor:",toarray"`
	Kind    DocumentKind
	Version uint64
	// Base is the version to which Data is a delta, or zero if Data is the document. In a catalog exchange it is a revision.Digest.
	Base uint64
	Data []byte
}

// DocumentVersions tells a coordinator of documents that a member has from others, or asks any node for newer ones.
type DocumentVersions struct {
	Versions Versions `cbor:"1,keyasint"`
	// IsRequest asks for everything above Versions, whatever its size.
	IsRequest bool `cbor:"2,keyasint,omitempty"`
	// IsConfirmed means that the last CatalogStatus has matched the member's catalog.
	IsConfirmed bool `cbor:"3,keyasint,omitempty"`
}

// DocumentOffer tells a member where to get an update of over MaxPushBytes. If that fails, the member requests it.
type DocumentOffer struct {
	Versions  Versions `cbor:"1,keyasint"`
	ByteCount uint32   `cbor:"2,keyasint"`
	// Sources are public members that have it. A revoked member is told none, and tries those that it knows.
	Sources []Contact `cbor:"3,keyasint,omitempty"`
}

// ComputeTransferTimeout returns the time in which a node must deliver documents of byteCount bytes.
func ComputeTransferTimeout(byteCount int) time.Duration {
	return sourceDelay + time.Duration(min(byteCount, MaxDocumentBytes))*time.Second/minSourceRate
}

// ComputeTimeout returns the time for which a member tries the sources.
func (m *DocumentOffer) ComputeTimeout() time.Duration {
	return MaxSourceCount * ComputeTransferTimeout(int(m.ByteCount))
}

// Lacks reports whether other is higher for any kind.
func (v Versions) Lacks(other Versions) bool { return v.Union(other) != v }

// Union returns the higher version of each kind.
func (v Versions) Union(other Versions) Versions {
	for kind, version := range other {
		v[kind] = max(v[kind], version)
	}
	return v
}

// IsPartOfPoll reports whether a poll between members can have message.
func IsPartOfPoll(message Message) bool {
	switch message.(type) {
	case *PeerInfo, *Document, *DocumentUpdate, *DocumentVersions, *Close:
		return true
	}
	return false
}

// CountDocumentBytes returns the size of the documents and deltas in message.
func CountDocumentBytes(message Message) (byteCount int) {
	switch message := message.(type) {
	case *Document:
		return len(message.Data)
	case *DocumentUpdate:
		for _, part := range message.Parts {
			byteCount += len(part.Data)
		}
	}
	return byteCount
}

// Type implements Message.
func (*DocumentRequest) Type() Type { return typeDocumentRequest }

// Type implements Message.
func (*DocumentUpdate) Type() Type { return typeDocumentUpdate }

// Type implements Message.
func (*DocumentVersions) Type() Type { return typeDocumentVersions }

// Type implements Message.
func (*DocumentOffer) Type() Type { return typeDocumentOffer }
