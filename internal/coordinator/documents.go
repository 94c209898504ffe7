package coordinator

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"time"

	"pollen/internal/exchange/catalogsync"
	"pollen/internal/exchange/metadata"
	"pollen/internal/protocol/wire"
	"pollen/internal/transport"
)

// maxFirstCatalogBytes replaces wire.MaxPushBytes for a member without a catalog. The registration itself costs more.
const maxFirstCatalogBytes = 2 << 10

// memberDocuments is what a member has, or has been sent. It is guarded by session.mutex.
type memberDocuments struct {
	versions wire.Versions
	// offered has the versions of the last wire.DocumentOffer. The member answers it with a confirmation or a request.
	offered wire.Versions
	stated  statedCatalog
	// isStatusWithheld is set while the session waits for an originCheck.
	isStatusWithheld bool
}

// statedCatalog is what a member had as of its last CatalogStatus.
type statedCatalog struct {
	sequence uint64
	content  wire.ContentID
	isCutOff bool
}

// receiveRegistration returns a member's first message, or the one that it repeats after it has looked for a large update among members.
func (c *Coordinator) receiveRegistration(conn *transport.Conn) (*wire.Register, error) {
	register, err := c.receiveFirstRegistration(conn)
	if err != nil || !register.AcceptsOffer {
		return register, err
	}
	snapshot, maxBytes := c.documents.Snapshot(), wire.MaxPushBytes
	if register.Versions[wire.CatalogDocument] == 0 {
		maxBytes = maxFirstCatalogBytes
	}
	byteCount := snapshot.MeasureUpdate(register.Versions)
	if byteCount <= maxBytes {
		return register, nil
	}
	offer := &wire.DocumentOffer{Versions: snapshot.Versions, ByteCount: uint32(byteCount)}
	if !c.config.Catalogs.IsRevoked(conn.Remote().Member) {
		if offer.Sources = c.sources.pickSources(snapshot, conn); len(offer.Sources) == 0 {
			offer.Versions = register.Versions // It only tells the member how long to wait.
		}
	}
	if err := conn.Send(offer); err != nil {
		return nil, err
	}
	message, err := receiveWithin(conn, firstMessageTimeout+offer.ComputeTimeout())
	switch message := message.(type) {
	case *wire.Register:
		return message, err
	case *wire.Report: // The member has exited before it had the offer.
		return nil, io.EOF
	}
	return nil, cmp.Or(err, fmt.Errorf("%w: %T follows an offer, expected a registration", wire.ErrMalformed, message))
}

// receiveFirstRegistration returns a member's first message. A member that knows this server's key
// to be revoked sends its catalog instead, and the result is transport.ErrRevokedKey. After a request for a patch it is io.EOF.
func (c *Coordinator) receiveFirstRegistration(conn *transport.Conn) (*wire.Register, error) {
	first, err := receiveWithin(conn, firstMessageTimeout)
	switch first := first.(type) {
	case *wire.Register:
		return first, err
	case *wire.PatchRequest:
		if c.config.ServePatch != nil && !c.config.Catalogs.IsRevoked(conn.Remote().Member) {
			return nil, cmp.Or(c.config.ServePatch(conn, first), io.EOF)
		}
		return nil, io.EOF
	case *wire.Document:
		if first.Kind == wire.CatalogDocument {
			return nil, cmp.Or(c.acceptDocument(first), transport.ErrRevokedKey)
		}
	}
	return nil, cmp.Or(err, fmt.Errorf("%w: the first message is %T, expected a registration", wire.ErrMalformed, first))
}

// handleMemberDocument takes a document or the offer of one. An empty set of keys asks for newer documents, and is answered after them.
func (c *Coordinator) handleMemberDocument(session *session, document *wire.Document) error {
	switch {
	case document.IsOffered:
		if request := catalogsync.RequestUnseen(c.config.Catalogs, document); request != nil {
			session.outbox.Enqueue(request)
		}
	case document.Kind == wire.KeysDocument && len(document.Data) == 0:
		isSentinel := c.sentinels.offerVacancy(session)
		if c.pushDocuments(session, wire.MaxPushBytes, &wire.Document{Kind: wire.KeysDocument, IsSentinel: isSentinel}); isSentinel {
			c.sendPollContacts(session)
		}
	default:
		return c.acceptDocument(document)
	}
	return nil
}

func (c *Coordinator) handleDocumentVersions(session *session, stated *wire.DocumentVersions) {
	session.mutex.Lock()
	known := &session.documents
	if known.versions = known.versions.Union(stated.Versions); stated.IsRequest {
		known.versions, known.stated = stated.Versions, statedCatalog{}
	} else if stated.IsConfirmed {
		known.stated.sequence = known.versions[wire.CatalogDocument] // Only other packs need another status.
	}
	session.mutex.Unlock()
	if stated.IsRequest {
		c.pushDocuments(session, metadata.AnySize)
		return
	}
	c.pushDocuments(session, wire.MaxPushBytes)
	c.addDocumentSource(session)
}

// addDocumentSource must be called by the goroutine that receives.
func (c *Coordinator) addDocumentSource(session *session) {
	if session.hasRoute && session.report.State != wire.StatePaused {
		c.sources.addSource(c.documents.Snapshot(), session.getDocuments().versions, documentSource{session.getContact(), session.conn})
	}
}

func (s *session) getDocuments() memberDocuments {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.documents
}

// pushDocuments queues the documents that the member lacks, and then trailer. For over maxBytes it queues an offer
// instead, unless no member can serve them. It returns the bytes of documents that it has queued.
func (c *Coordinator) pushDocuments(session *session, maxBytes int, trailer ...wire.Message) (byteCount int) {
	session.mutex.Lock()
	defer session.mutex.Unlock()
	snapshot, known := c.documents.Snapshot(), &session.documents
	messages, withheldBytes := snapshot.TakeUpdate(&known.versions, maxBytes)
	if withheldBytes > 0 && !known.versions.Lacks(known.offered) {
		if sources := c.sources.pickSources(snapshot, session.conn); len(sources) > 0 {
			known.offered, messages = snapshot.Versions, append(messages, &wire.DocumentOffer{Versions: snapshot.Versions, ByteCount: uint32(withheldBytes), Sources: sources})
		} else {
			update, _ := snapshot.TakeUpdate(&known.versions, metadata.AnySize)
			messages, withheldBytes = append(messages, update...), 0
		}
	}
	// A CatalogStatus does not cover audiences, so it would confirm a member that lacks a pack of its own.
	if deferred := c.findDeferredChange(snapshot.Catalog, session.member); deferred != nil && withheldBytes == 0 && known.versions[wire.CatalogDocument] < deferred.Sequence {
		messages = append(messages, snapshot.BuildCatalogUpdate(known.versions, deferred))
		known.versions[wire.CatalogDocument] = deferred.Sequence
	}
	for _, message := range messages {
		byteCount += wire.CountDocumentBytes(message)
	}
	// c.documents follows Config.Catalogs, so a status can precede its catalog. It is then repeated.
	if current := c.describeCatalog(known.versions); withheldBytes == 0 && !known.isStatusWithheld && known.stated != current {
		known.stated, messages = current, append(messages, &wire.CatalogStatus{Content: current.content, IsCutOff: current.isCutOff})
	}
	if messages = slices.Concat(messages, trailer); len(messages) > 0 && !session.outbox.Enqueue(messages...) {
		session.outbox.CloseWhenSent() // The member gets the documents when it registers again.
	}
	return byteCount
}

func (c *Coordinator) describeCatalog(versions wire.Versions) statedCatalog {
	content := wire.ContentID(c.config.Catalogs.Current().CombinedContentID())
	return statedCatalog{versions[wire.CatalogDocument], content, c.config.IsCutOff != nil && c.config.IsCutOff()}
}

// listRevocation returns what tells a revoked member with versions that it is, or nothing if that has over maxBytes.
func (c *Coordinator) listRevocation(versions wire.Versions, maxBytes int) []wire.Message {
	snapshot := c.documents.Snapshot()
	messages, withheldBytes := snapshot.TakeUpdate(&versions, maxBytes)
	if withheldBytes > 0 {
		return nil
	}
	if current := c.config.Catalogs.Current().Published(); !current.IsSame(snapshot.Catalog) { // A deferred amendment, or another branch
		messages = append(messages, snapshot.BuildCatalogUpdate(versions, current))
	}
	return messages
}

// removeIfRevoked leaves a large update to the member's next registration. The session stays open for its last report.
func (c *Coordinator) removeIfRevoked(session *session) {
	if c.config.Catalogs.IsRevoked(session.member) {
		session.outbox.Enqueue(c.listRevocation(session.getDocuments().versions, wire.MaxPushBytes)...)
		c.directory.removeSession(session, false)
		time.AfterFunc(lastReportTimeout, session.outbox.CloseWhenSent)
	}
}
