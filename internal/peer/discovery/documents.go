package discovery

import (
	"context"
	"errors"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"pollen/internal/exchange/catalogsync"
	"pollen/internal/exchange/metadata"
	"pollen/internal/platform/wait"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/revision"
	"pollen/internal/protocol/wire"
	"pollen/internal/transport"
)

// errOtherBranch ends a registration whose delta did not apply. The next one states wire.DocumentVersions that avoid it.
var errOtherBranch = errors.New("the coordinator has another document with the member's version")

// coordinatorDocuments is what a coordinator knows of the member's documents.
type coordinatorDocuments struct {
	// mutex is held while a document of the coordinator is accepted, so that none is confirmed needlessly.
	mutex sync.Mutex
	// versions are those that the member has stated, or got in a small push.
	versions wire.Versions
	// offers is sent to without blocking. largeUpdates is notified after the coordinator has sent one.
	offers       chan *wire.DocumentOffer
	largeUpdates wait.Signal
}

func newCoordinatorDocuments(versions wire.Versions) *coordinatorDocuments {
	return &coordinatorDocuments{versions: versions, offers: make(chan *wire.DocumentOffer, 1), largeUpdates: wait.NewSignal()}
}

// acceptDuringRegistration handles a Document, a DocumentUpdate or a CatalogStatus that precedes wire.RegisterResponse.
func (s *Service) acceptDuringRegistration(conn *transport.Conn, message wire.Message) error {
	_, retry, err := s.acceptFromCoordinator(message)
	if s.registrationRetry.Store(retry); retry != nil {
		return errOtherBranch
	}
	if err != nil {
		return err
	}
	return s.reconcileDocuments(conn, message)
}

// acceptPush handles a Document, a DocumentUpdate or a CatalogStatus within a session.
func (s *Service) acceptPush(session *session, message wire.Message) error {
	known := session.documents
	known.mutex.Lock()
	versions, retry, err := s.acceptFromCoordinator(message)
	if wire.CountDocumentBytes(message) > wire.MaxPushBytes {
		known.largeUpdates.Notify()
	} else {
		known.versions = known.versions.Union(versions)
	}
	known.mutex.Unlock()
	if err != nil {
		return err
	}
	if retry != nil {
		return session.conn.Send(retry)
	}
	return s.reconcileDocuments(session.conn, message)
}

// acceptFromCoordinator returns the member's versions of the kinds in message, and the request to send if a delta did not apply.
func (s *Service) acceptFromCoordinator(message wire.Message) (versions wire.Versions, retry *wire.DocumentVersions, err error) {
	switch message := message.(type) {
	case *wire.Document:
		if err = s.documents.Accept(message); err == nil && len(message.Data) > 0 {
			versions[message.Kind] = s.documents.Snapshot().Versions[message.Kind]
		}
	case *wire.DocumentUpdate:
		retry, err = s.documents.ResolveUpdate(message, s.documents.Accept)
		for _, part := range message.Parts {
			if part.Kind < wire.DocumentKindCount {
				versions[part.Kind] = part.Version
			}
		}
	}
	return versions, retry, err
}

// confirmDocuments tells the coordinator of each document from elsewhere, which spares it the push, and fetches those
// that it offers, until ctx is done. The acknowledgements cost egress, so a confirmation waits unless it lets the member become a source.
func (s *Service) confirmDocuments(ctx context.Context, session *session) {
	var due <-chan time.Time
	for {
		changed := s.documents.Changed()
		if due == nil && session.documents.lacksVersions(s.documents.Snapshot().Versions) {
			due = time.After(s.config.Host.RandomDuration(1 + catalogsync.ComputeConfirmationPeriod(s.Catalog())))
		}
		var stated *wire.DocumentVersions
		select {
		case <-ctx.Done():
			return
		case <-changed:
		case <-session.documents.largeUpdates:
			stated = s.takeVersions(session, false)
		case offer := <-session.documents.offers:
			stated = s.takeVersions(session, !s.fetchOffer(ctx, offer))
		case <-due:
			if due, stated = nil, s.takeVersions(session, false); stated != nil && len(s.listLinks()) == 0 {
				session.sendRequest(stated, &wire.Document{Kind: wire.KeysDocument}) // The coordinator should have sent them first, so it may hang.
				continue
			}
		}
		if stated != nil {
			_ = session.conn.Send(stated) // A failure ends the session.
		}
	}
}

func (d *coordinatorDocuments) lacksVersions(own wire.Versions) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.versions.Lacks(own)
}

// takeVersions returns the message that states the member's versions. Unless isRequest, it is nil if the coordinator knows them.
func (s *Service) takeVersions(session *session, isRequest bool) *wire.DocumentVersions {
	own, known := s.documents.Snapshot().Versions, session.documents
	known.mutex.Lock()
	defer known.mutex.Unlock()
	if !isRequest && !known.versions.Lacks(own) {
		return nil
	}
	known.versions = known.versions.Union(own)
	return &wire.DocumentVersions{Versions: own, IsRequest: isRequest, IsConfirmed: s.isConfirmed.Load()}
}

// fetchOffer reports whether the member has got the documents of offer from other members.
func (s *Service) fetchOffer(ctx context.Context, offer *wire.DocumentOffer) bool {
	const roundInterval = 2 * time.Second
	ctx, cancel := context.WithTimeout(ctx, offer.ComputeTimeout())
	defer cancel()
	expected := offer.Versions
	expected[wire.StreamDocument] = 0 // The coordinator sends that anyway.
	isLacking := func() bool { return s.documents.Snapshot().Versions.Lacks(expected) }
	sources := offer.Sources[:min(len(offer.Sources), wire.MaxSourceCount)]
	for isLacking() {
		if len(offer.Sources) == 0 { // The members that a revoked one knows may have yet to get them.
			sources = s.drawPollTargets(maxPollAttemptCount)
		}
		for _, source := range sources {
			if isLacking() {
				_ = s.pollMember(ctx, source, wire.ComputeTransferTimeout(int(offer.ByteCount))) // The next one is tried.
			}
		}
		if len(offer.Sources) > 0 || len(sources) == 0 || isLacking() && !wait.Sleep(ctx, roundInterval) {
			break
		}
	}
	return !isLacking()
}

// sendRequestedCatalog answers the coordinator's request for a catalog that the member has offered.
func (s *Service) sendRequestedCatalog(conn *transport.Conn, request *wire.DocumentRequest) error {
	snapshot := s.documents.Snapshot()
	for _, held := range append(slices.Clip(snapshot.FormerCatalogs), snapshot.Catalog) {
		if held != nil && revision.ComputeDigest(held.Signed()) == request.Digest {
			return conn.Send(catalogsync.NewDocument(held))
		}
	}
	return nil
}

// fetchFromPartners requests a large update from one partner at a time, until ctx is done. A small one comes unasked.
func (s *Service) fetchFromPartners(ctx context.Context) {
	const pushDelay = 200 * time.Millisecond
	for {
		select {
		case <-ctx.Done():
			return
		case <-s.partnerIsAhead:
		}
		for wait.Sleep(ctx, pushDelay) {
			changed, snapshot := s.documents.Changed(), s.documents.Snapshot()
			link := s.takeLinkAhead(snapshot.Versions)
			if link == nil {
				break
			}
			link.send(&wire.DocumentVersions{Versions: snapshot.Versions, IsRequest: true})
			select {
			case <-ctx.Done():
			case <-changed:
			case <-time.After(s.computePollTimeout()):
			}
		}
	}
}

// takeLinkAhead returns a random partner that has stated more than own since it was last asked, or nil.
func (s *Service) takeLinkAhead(own wire.Versions) *Link {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	links := slices.DeleteFunc(slices.Collect(maps.Values(s.links)), func(link *Link) bool { return !own.Union(link.requested).Lacks(link.versions) })
	if len(links) == 0 {
		return nil
	}
	link := links[s.config.Host.NewRandom().IntN(len(links))]
	link.requested = link.versions
	return link
}

// takeUpdateFor is metadata.Snapshot.TakeUpdate for a member that has asked, within the limit on its large updates.
// A revoked member gets only the catalog, which tells it so.
func (s *Service) takeUpdateFor(member identity.MemberID, versions *wire.Versions) []wire.Message {
	snapshot, maxBytes := s.documents.Snapshot(), wire.MaxPushBytes
	if snapshot.Catalog.IsRevoked(member) {
		versions[wire.KeysDocument], versions[wire.StreamDocument] = math.MaxUint64, math.MaxUint64
	}
	if snapshot.MeasureUpdate(*versions) > maxBytes && s.largeUpdates.AllowEvent(member) {
		maxBytes = metadata.AnySize
	}
	messages, _ := snapshot.TakeUpdate(versions, maxBytes)
	return messages
}
