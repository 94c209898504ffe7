package coordinator

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"net/netip"
	"sync"
	"time"

	"pollen/internal/platform/outbox"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/match"
	"pollen/internal/protocol/metadata"
	"pollen/internal/protocol/wire"
	"pollen/internal/transport"
)

const (
	memberOutboxCapacity = 64
	// Messages beyond this rate are read later, which bounds the egress and CPU
	// time that one member can cause.
	memberMessagesPerSecond = 16
	memberMessageBurst      = 64
	// idleMemberTimeout is the longest silence of a member that does not trade.
	idleMemberTimeout = 10 * time.Minute
	// replacedSessionTimeout is the time in which a replaced session may learn why it ends.
	replacedSessionTimeout = 2 * time.Second
)

// session is the connection of one member.
type session struct {
	member   identity.MemberID
	conn     *transport.Conn
	address  netip.Addr // of conn
	outbox   *outbox.Queue[wire.Message]
	started  time.Time
	catalogs *catalog.Holder
	// generation is zero for a process without a ledger.
	generation    uint64
	initialDevice wire.DeviceRecord
	ledgerCheck   ledgerCheck

	// These fields belong to the goroutine that receives.
	report   wire.Report
	route    wire.Route
	hasRoute bool
	position wire.LedgerReport
	probe    *probe
	// reportTime is when report was read, and clockTime when the last wire.Receipts was sent.
	reportTime, clockTime time.Time
	// hoursTime is when the last wire.SwarmHours was sent.
	hoursTime time.Time
	// takeOver is called for each message after Register.
	takeOver func()
	// quota is the last one sent.
	quota wire.UploadQuota
	// ticketContent and ticketCount are those of the last wire.ShortfallTicket.
	ticketContent wire.ContentID
	ticketCount   int

	mutex     sync.Mutex
	documents memberDocuments
}

func (s *session) getContact() wire.Contact {
	return wire.Contact{Member: s.member, UploadRate: s.report.UploadRate, Route: s.route}
}

// mayTrade is false for a pack whose audience lacks the member.
func (s *session) mayTrade(content wire.ContentID) bool {
	current := s.catalogs.Current()
	pack, isPack := current.FindContent(uint64(content))
	return !isPack || current.IsInAudience(pack, s.member)
}

// computeSilenceTimeout allows for two lost reports.
func (s *session) computeSilenceTimeout() time.Duration {
	if !s.report.IsTrading() {
		return idleMemberTimeout
	}
	return firstMessageTimeout + 2*match.ComputeReportInterval(time.Since(s.started))
}

func (c *Coordinator) serveMember(ctx context.Context, conn *transport.Conn) error {
	register, err := c.receiveRegistration(conn)
	if err != nil {
		return err
	}
	if err := register.Report.Validate(); err != nil {
		return err
	}
	if err := c.waitForRegistration(ctx, conn); err != nil {
		return err
	}
	var generation uint64
	var device wire.DeviceRecord
	var query *deviceQuery
	c.devices.pinRecord(conn.Remote().Member)
	defer c.devices.unpinRecord(conn.Remote().Member)
	isRecordUnknown := false
	if register.HasLedger {
		if query = c.catchUpDevice(conn); conn.IsClosed() {
			return net.ErrClosed
		}
		isRecordUnknown = c.devices.isRecordUnknown(query)
		generation, device = c.devices.assignGeneration(conn.Remote().Member, register, c.config.Host)
	}
	if generation < device.Generation {
		return conn.Send(&wire.RegisterResponse{Generation: generation, Device: device})
	}
	session := &session{
		member:        conn.Remote().Member,
		conn:          conn,
		address:       conn.RemoteAddress().Addr(),
		outbox:        outbox.New(conn, memberOutboxCapacity, conn.Send),
		started:       time.Now(),
		generation:    generation,
		initialDevice: device,
		ledgerCheck:   ledgerCheck{query: query, isRecordUnknown: isRecordUnknown},
		documents:     memberDocuments{versions: register.Versions},
		catalogs:      c.config.Catalogs,
	}
	defer session.outbox.Close()
	if err := c.acceptReport(ctx, session, register.Report); err != nil {
		return err
	}
	previous := c.directory.addSession(session)
	if previous != nil {
		time.AfterFunc(replacedSessionTimeout, func() { previous.conn.Close() })
	}
	session.takeOver = sync.OnceFunc(func() { c.recordGeneration(session, previous, cmp.Or(register.FirstGeneration, generation)) })
	hasExited := false
	defer func() { c.directory.removeSession(session, hasExited) }()
	defer c.unevenSwaps.removeSession(session)

	// The snapshot is taken after addSession, so that broadcastDocuments covers any later one.
	snapshot := c.documents.Snapshot()
	if c.config.Catalogs.IsRevoked(session.member) {
		return conn.Send(c.listRevocation(register.Versions, metadata.AnySize)...)
	}
	registration := &wire.RegisterResponse{Versions: snapshot.Versions, ObservedAddress: conn.RemoteAddress()}
	registration.Generation, registration.Device, registration.PositionInterval = generation, device, computePositionInterval(snapshot.Catalog)
	registration.IsDeviceUnknown, registration.IsSentinel = isRecordUnknown, c.sentinels.offerVacancy(session)
	if byteCount := computeProbeBytes(snapshot.Catalog); isProbed(snapshot.Catalog, session.member, byteCount) && register.Report.UploadRate == 0 {
		session.probe, registration.ProbeBytes = &probe{roundTrip: conn.HandshakeDuration()}, byteCount
	}
	if c.config.ListPredecessors != nil {
		registration.Predecessors = c.config.ListPredecessors(session.member)
	}
	registration.AddressProof = wire.SignAddress(c.config.Endpoint.Identity(), session.member, conn.RemoteAddress().Addr())
	registration.Fallback = c.directory.pickFallbackContacts(snapshot.Catalog, session.member, conn.RemoteAddress().Addr(), register.ListenPort)
	c.pushDocuments(session, metadata.AnySize, registration)
	c.queryDeviceRecords(session)
	c.unevenSwaps.claims.resetRates(session.member)
	err = c.receiveMemberMessages(ctx, session)
	hasExited = isClosedByMember(err) && !session.position.KeepsRunning
	c.recordSessionEnd(session, err)
	return err
}

// waitForRegistration counts Register as one of the member's messages. The wait ends with
// conn, which a further connection of the member displaces, so that few can wait at once.
func (c *Coordinator) waitForRegistration(ctx context.Context, conn *transport.Conn) error {
	ctx, cancel := conn.BindContext(ctx)
	defer cancel()
	return c.memberMessages.WaitForTokens(ctx, conn.Remote().Member, 1)
}

func (c *Coordinator) receiveMemberMessages(ctx context.Context, session *session) error {
	for {
		// It fails only on a closed connection, whose queued messages still count.
		_ = session.conn.SetReadDeadline(time.Now().Add(session.computeSilenceTimeout()))
		message, err := session.conn.Receive()
		if err != nil {
			return err
		}
		session.takeOver()
		if _, isProbe := message.(*wire.Probe); !isProbe {
			if err := c.memberMessages.WaitForTokens(ctx, session.member, 1); err != nil {
				return err
			}
		}
		if err := c.handleMemberMessage(ctx, session, message); err != nil {
			return err
		}
	}
}

func (c *Coordinator) handleMemberMessage(ctx context.Context, session *session, message wire.Message) error {
	switch message := message.(type) {
	case *wire.Report:
		if err := message.Validate(); err != nil {
			return err
		}
		if err := c.acceptReport(ctx, session, *message); err != nil {
			return err
		}
		c.directory.updateSession(session)
		c.recordHours(session)
		session.pushQuota(c.directory.computeQuota(session))
	case *wire.LedgerReport:
		c.handleLedgerReport(session, message)
	case *wire.RouteUpdate:
		session.route, session.hasRoute = message.Route.LimitToObserved(session.address), true
		c.directory.updateSession(session)
		c.addDocumentSource(session)
	case *wire.CandidateRequest:
		session.outbox.Enqueue(c.directory.pickCandidates(session, message))
	case *wire.UnevenTerms:
		c.unevenSwaps.setTerms(session, *message)
	case *wire.DeliveryReport:
		c.handleDeliveryReport(session, message)
	case *wire.Signal:
		if target := c.directory.findOutbox(message.Target, true); target != nil {
			target.EnqueueRelayed(&wire.Signal{Target: message.Target, Source: session.getContact(), Search: message.Search})
		}
	case *wire.Document:
		return c.handleMemberDocument(session, message)
	case *wire.DocumentVersions:
		c.handleDocumentVersions(session, message)
	case *wire.Probe:
		return session.handleProbe(len(message.Padding))
	default:
		return fmt.Errorf("%w: unexpected %T from a member", wire.ErrMalformed, message)
	}
	return nil
}
