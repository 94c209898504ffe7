package load

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"pollen/internal/peer/discovery"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/embargo"
	"pollen/internal/protocol/match"
	"pollen/internal/protocol/wire"
)

// A participant is a member that follows the operator's changes, and sends the servers what a real one then sends.
// It has no partners, so every document reaches it from its coordinator, which is the most that a change can cost.
type participant struct {
	*member
	audience *audience
	// tasks has the downloads of patches and the viewer.
	tasks sync.WaitGroup

	mutex   sync.Mutex
	catalog *catalog.Catalog // nil before the first registration
	keys    embargo.KeySet
	packs   []*packState
	// session is nil unless the member is registered.
	session     *participantSession
	reportCount uint64
	isWatching  bool // the viewer's task has started
	// missingPartnerCount is the number of introductions that a viewer has yet to ask for.
	missingPartnerCount int
	hasLivePiece        bool
}

// participantSession is a registration. The participant's mutex guards it.
type participantSession struct {
	conn              *messageConn
	timer             *time.Timer
	startTime         time.Time
	minReportInterval time.Duration
	isSentinel        bool
	// sentState is the result of describeState at the last report.
	sentState                                string
	nextReportTime, nextCandidateRequestTime time.Time
	keyRequestTime                           time.Time
	keyRequestFactor                         float64
	isAnswerPending                          bool
}

func newParticipant(emulated *member, shared *audience) *participant {
	return &participant{member: emulated, audience: shared}
}

func (p *participant) run(ctx context.Context) {
	defer p.tasks.Wait()
	p.uploadRate, p.position.Run, p.runRegistration = drawUploadRate(), rand.Uint64(), p.receiveMessages
	p.member.run(ctx)
}

func (p *participant) recordEvent(name string) { p.audience.recordEvent(p.id, name) }

func (p *participant) getCatalog() *catalog.Catalog {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.catalog
}

// receiveMessages registers, and handles the coordinator's messages until the connection fails.
func (p *participant) receiveMessages(ctx context.Context) error {
	conn := &messageConn{Conn: p.conn}
	p.mutex.Lock()
	register := &wire.Register{Versions: p.versions, Report: *p.buildReportLocked(), HasLedger: true, FirstGeneration: p.firstGeneration, Generation: p.generation}
	p.mutex.Unlock()
	err := errors.Join(conn.SetReadDeadline(p.setupDeadline), conn.Send(register))
	for err == nil {
		var message wire.Message
		if message, err = conn.Receive(); err == nil {
			p.changeState(func() { err = p.handleMessageLocked(ctx, conn, message) })
		}
	}
	p.changeState(func() {
		if p.session != nil {
			p.session.timer.Stop()
			p.session = nil
			p.recordEvent("lost")
		}
	})
	return err
}

// changeState runs change, which may be nil, under the mutex, and then sends whatever is due.
func (p *participant) changeState(change func()) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if change != nil {
		change()
	}
	if p.session != nil {
		p.sendDueMessagesLocked(p.session)
	}
}

func (p *participant) handleMessageLocked(ctx context.Context, conn *messageConn, message wire.Message) error {
	switch message := message.(type) {
	case *wire.RegisterResponse:
		return p.startSessionLocked(conn, message)
	case *wire.DeviceRecord:
		return p.checkGeneration(message)
	case *wire.Receipts:
		p.acceptReceiptsLocked(message)
	case *wire.DocumentOffer: // As if every source had failed.
		return conn.Send(&wire.DocumentVersions{Versions: p.versions, IsRequest: true})
	case *wire.DocumentUpdate:
		return p.acceptPartsLocked(ctx, message.Parts...)
	case *wire.Document:
		if len(message.Data) > 0 {
			return p.acceptPartsLocked(ctx, wire.DocumentPart{Kind: message.Kind, Data: message.Data})
		}
		return p.recordAnswerLocked()
	case *wire.Candidates:
		if message.Content == wire.LiveContent {
			return errors.Join(p.recordAnswerLocked(), p.acceptViewersLocked(conn, message.Contacts))
		}
		return p.recordAnswerLocked()
	}
	return nil
}

func (p *participant) startSessionLocked(conn *messageConn, registration *wire.RegisterResponse) error {
	if p.catalog == nil {
		return errors.New("the registration has brought no catalog")
	}
	p.acceptRegistration(registration)
	if err := p.checkGeneration(&registration.Device); err != nil {
		return err
	}
	p.recordEvent("registered")
	now := time.Now()
	p.session = &participantSession{
		conn: conn, timer: time.AfterFunc(time.Hour, func() { p.changeState(nil) }), startTime: now, minReportInterval: registration.MinReportInterval,
		isSentinel: registration.IsSentinel, keyRequestTime: now, keyRequestFactor: 0.5 + rand.Float64(),
	}
	route := wire.Route{Public: registration.ObservedAddress}
	if p.id%publicDivisor != 0 {
		route.Reachability, route.UDP = wire.Punchable, registration.ObservedAddress
	}
	return errors.Join(p.recordAnswerLocked(), conn.Send(&wire.RouteUpdate{Route: route}))
}

// checkGeneration makes the member register again above the generation that a coordinator has assigned to an attempt which had timed out.
func (p *participant) checkGeneration(record *wire.DeviceRecord) error {
	if record.Generation > p.generation {
		return fmt.Errorf("the device record has generation %d, expected at most %d", record.Generation, p.generation)
	}
	return nil
}

func (p *participant) recordAnswerLocked() error {
	if p.session == nil {
		return nil
	}
	p.session.isAnswerPending = false
	return p.session.conn.SetReadDeadline(time.Time{})
}

func (p *participant) acceptPartsLocked(ctx context.Context, parts ...wire.DocumentPart) error {
	for _, part := range parts {
		snapshot, err := p.audience.acceptPart(part)
		if err != nil {
			return err
		}
		version := cmp.Or(part.Version, snapshot.Versions[part.Kind])
		if version <= p.versions[part.Kind] {
			continue
		}
		switch p.versions[part.Kind] = version; part.Kind {
		case wire.CatalogDocument:
			p.catalog = snapshot.Catalog
			p.recordEvent(fmt.Sprint("catalog-", version))
			p.followCatalogLocked(ctx)
		case wire.KeysDocument:
			p.keys = snapshot.ReleasedKeys
			p.recordEvent(fmt.Sprint("keys-", p.keys.Len()))
		default:
			p.recordEvent("stream")
		}
	}
	return nil
}

// sendDueMessagesLocked sends a report after each change of state, and the periodic messages. It sets the timer for the next.
func (p *participant) sendDueMessagesLocked(session *participantSession) {
	now := time.Now()
	nextTime := p.observePacksLocked(now)
	var messages []wire.Message
	if state := p.describeStateLocked(); state != session.sentState || !now.Before(session.nextReportTime) {
		report, interval := p.buildReportLocked(), match.IdleReportInterval
		if report.IsTrading() {
			interval = match.ComputeReportInterval(now.Sub(session.startTime), session.minReportInterval)
		}
		p.position.Sequence++
		messages = append(messages, report, &wire.LedgerReport{Position: p.position, LastChange: p.position})
		session.sentState, session.nextReportTime = state, now.Add(interval)
	}
	reportCount := len(messages)
	if !now.Before(session.nextCandidateRequestTime) {
		messages, session.nextCandidateRequestTime = append(messages, p.listCandidateRequestsLocked()...), now.Add(p.config.RequestInterval)
	}
	release, _ := p.catalog.FindNextRelease(p.id, p.keys)
	computeKeyRequestTime := func() time.Time {
		interval := discovery.ComputeKeyRequestInterval(p.catalog, session.isSentinel, session.keyRequestTime, release)
		return session.keyRequestTime.Add(time.Duration(session.keyRequestFactor * float64(interval)))
	}
	if !now.Before(computeKeyRequestTime()) {
		messages, session.keyRequestTime, session.keyRequestFactor = append(messages, &wire.Document{Kind: wire.KeysDocument}), now, 0.5+rand.Float64()
	}
	if len(messages) > reportCount && !session.isAnswerPending {
		session.isAnswerPending = session.conn.SetReadDeadline(now.Add(answerTimeout)) == nil
	}
	if len(messages) > 0 && session.conn.Send(messages...) != nil {
		session.conn.Close() // receiveMessages then ends the session.
	}
	session.timer.Reset(min(nextTime.Sub(now), session.nextReportTime.Sub(now), session.nextCandidateRequestTime.Sub(now), computeKeyRequestTime().Sub(now)))
}

func (p *participant) listCandidateRequestsLocked() (requests []wire.Message) {
	if p.hasLivePiece {
		return []wire.Message{&wire.CandidateRequest{Content: wire.LiveContent, Count: match.CandidateBatchSize}}
	}
	if len(p.packs) > 0 && p.isTrading(p.packs[0]) {
		return []wire.Message{&wire.CandidateRequest{Content: p.packs[0].content, Count: match.CandidateBatchSize}}
	}
	return nil
}
