package coordinator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"sync"
	"time"

	"pollen/internal/exchange/metadata"
	"pollen/internal/platform/outbox"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/match"
	"pollen/internal/protocol/wire"
	"pollen/internal/transport"
)

const (
	memberOutboxCapacity = 64
	// Messages beyond this rate are read later, which bounds the egress and CPU
	// time that one member can cause. It leaves 16 beside the positions.
	memberMessagesPerSecond = 16 + float64(time.Second/minPositionInterval)
	memberMessageBurst      = 64
	// idleMemberTimeout is the longest silence of a member that does not trade.
	idleMemberTimeout = 10 * time.Minute
	// replacedSessionTimeout is the time in which a replaced session may learn why it ends.
	replacedSessionTimeout = 2 * time.Second
	// lastReportTimeout is the time in which a revoked member may stop, and say so.
	lastReportTimeout = 3 * time.Second
)

// errRevocationSent ends the registration of a revoked member, which then stops.
var errRevocationSent = errors.New("the member is revoked")

// session is the connection of one member.
type session struct {
	member   identity.MemberID
	conn     *transport.Conn
	address  netip.Addr // of conn
	outbox   *outbox.Queue[wire.Message]
	started  time.Time
	catalogs *catalog.Holder
	// stopClosing keeps the end of the coordinator from closing conn.
	stopClosing func() bool
	// generation is zero for a process without a ledger.
	generation    uint64
	initialDevice wire.DeviceRecord
	ledgerCheck   ledgerCheck
	// minReportInterval is that of the wire.RegisterResponse.
	minReportInterval time.Duration

	// These fields belong to the goroutine that receives.
	report   wire.Report
	route    wire.Route
	hasRoute bool
	position wire.LedgerReport
	probe    *probe
	// hasAnswered is set by the first message after Register, except a report of an exit.
	hasAnswered bool
	// hasAnnouncedExit is set once any report has had HasExited.
	hasAnnouncedExit bool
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

func (s *session) buildStatusRow() wire.StatusRow {
	row := wire.StatusRow{Member: s.member, Online: true, Reachability: s.route.Reachability, Report: s.report}
	row.Report.Generation, row.Report.HasExited, row.Report.LacksLastReport = s.generation, false, false
	return row
}

// hasExited reports whether the member's process has ended, given the cause that has ended its session. A reset
// is no evidence, since a router can send one. A revoked member closes the session only to stop.
// Any other also closes it when its registration times out.
func (s *session) hasExited(cause error) bool {
	return s.hasAnnouncedExit || errors.Is(cause, io.EOF) && (s.hasAnswered && !s.position.KeepsRunning || s.catalogs.IsRevoked(s.member))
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
	return firstMessageTimeout + 2*match.ComputeReportInterval(time.Since(s.started), s.minReportInterval)
}

// serveMember takes ownership of conn. If the member registers, its session outlives the call.
func (c *Coordinator) serveMember(ctx context.Context, conn *transport.Conn) {
	session := &session{member: conn.Remote().Member, conn: conn, address: conn.RemoteAddress().Addr(), catalogs: c.config.Catalogs}
	session.outbox, session.stopClosing = outbox.New(conn, memberOutboxCapacity, conn.Send), context.AfterFunc(ctx, func() { conn.Close() })
	c.devices.pinRecord(session.member)
	if err := c.registerSession(ctx, session); err != nil {
		c.releaseSession(session, errors.Is(err, errRevocationSent), err)
		return
	}
	c.startReceiving(ctx, session)
}

// releaseSession ends a session at any stage.
func (c *Coordinator) releaseSession(session *session, hasExited bool, cause error) {
	c.unevenSwaps.removeSession(session)
	if c.directory.removeSession(session, hasExited); hasExited && c.config.Catalogs.IsRevoked(session.member) {
		c.directory.recordExit(session)
	}
	session.outbox.Close()
	c.devices.unpinRecord(session.member)
	session.stopClosing()
	c.logProtocolError(session.conn, cause)
}

// registerSession returns io.EOF or errRevocationSent once it has sent a refusal.
func (c *Coordinator) registerSession(ctx context.Context, session *session) error {
	conn := session.conn
	if c.refreshCatalog(); c.config.CheckCaughtUp != nil {
		if err := c.config.CheckCaughtUp(); err != nil {
			return err
		}
	}
	if conn.IsUpdateOnly() {
		return c.serveUpdateConnection(conn)
	}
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
	if register.Report.IsPreview {
		return cmp.Or(conn.Send(c.listRevocation(register.Versions, metadata.AnySize)...), io.EOF) // It has any catalog, not only a revoking one.
	}
	var generation uint64
	var device wire.DeviceRecord
	check := &session.ledgerCheck
	if register.HasLedger {
		if check.query = c.catchUpDevice(conn); conn.IsClosed() {
			return net.ErrClosed
		}
		check.isRecordUnknown = c.devices.isRecordUnknown(check.query)
		generation, device = c.devices.assignGeneration(conn.Remote().Member, register, c.config.Host)
	}
	if generation < device.Generation {
		return cmp.Or(conn.Send(&wire.RegisterResponse{Generation: generation, Device: device}), io.EOF)
	}
	session.started, session.generation, session.initialDevice = time.Now(), generation, device
	session.documents.versions = register.Versions
	c.withholdStatus(session)
	c.config.Registrations.addRegistration(session.member, generation)
	if err := c.acceptReport(ctx, session, register.Report); err != nil {
		return err
	}
	previous := c.directory.addSession(session)
	if previous != nil {
		time.AfterFunc(replacedSessionTimeout, func() { previous.conn.Close() })
	}
	session.takeOver = sync.OnceFunc(func() { c.recordGeneration(session, previous, cmp.Or(register.FirstGeneration, generation)) })

	// The snapshot is taken after addSession, so that broadcastDocuments covers any later one.
	snapshot := c.documents.Snapshot()
	if c.config.Catalogs.IsRevoked(session.member) {
		return cmp.Or(conn.Send(c.listRevocation(register.Versions, metadata.AnySize)...), errRevocationSent)
	}
	registration := &wire.RegisterResponse{Versions: snapshot.Versions, ObservedAddress: conn.RemoteAddress()}
	registration.Generation, registration.Device, registration.PositionInterval = generation, device, ComputePositionInterval(snapshot.Catalog)
	if current := snapshot.Catalog; current != nil {
		session.minReportInterval = match.ComputeMinReportInterval(current.MemberCount, float64(current.Budget))
	}
	registration.MinReportInterval = session.minReportInterval
	registration.IsDeviceUnknown, registration.IsSentinel = check.isRecordUnknown, c.sentinels.offerVacancy(session)
	if byteCount := computeProbeBytes(snapshot.Catalog); isProbed(snapshot.Catalog, session.member, byteCount) && register.Report.UploadRate == 0 &&
		conn.ReserveAcknowledgements(byteCount/match.AcknowledgementDivisor) {
		session.probe, registration.ProbeBytes = &probe{roundTrip: conn.HandshakeDuration()}, byteCount
	}
	if c.config.ListPredecessors != nil {
		registration.Predecessors = c.config.ListPredecessors(session.member)
	}
	registration.AddressProof = wire.SignAddress(c.config.Endpoint.Identity(), session.member, conn.RemoteAddress().Addr())
	registration.Fallback = c.directory.pickFallbackContacts(snapshot.Catalog, session.member, conn.RemoteAddress().Addr(), register.ListenPort)
	c.pushDocuments(session, metadata.AnySize, registration)
	c.requestOriginCheck(session)
	c.queryDeviceRecords(session)
	c.unevenSwaps.claims.resetRates(session.member)
	return nil
}

// waitForRegistration counts Register as one of the member's messages. The wait ends with
// conn, which a further connection of the member displaces, so that few can wait at once.
func (c *Coordinator) waitForRegistration(ctx context.Context, conn *transport.Conn) error {
	ctx, cancel := conn.BindContext(ctx)
	defer cancel()
	return c.memberMessages.WaitForTokens(ctx, conn.Remote().Member, 1)
}

// startReceiving handles the session's next message in a new goroutine, which then calls it again. One goroutine
// for all messages would keep the 16 KiB of stack that the deepest has needed, while waiting takes 4 (journal/coordinator-memory.md).
func (c *Coordinator) startReceiving(ctx context.Context, session *session) {
	// It fails only on a closed connection, whose queued messages still count.
	_ = session.conn.SetReadDeadline(time.Now().Add(session.computeSilenceTimeout()))
	c.tasks.Go(func() {
		message, err := session.conn.Receive()
		if err == nil {
			err = c.admitMemberMessage(ctx, session, message)
		}
		if err == nil {
			c.startReceiving(ctx, session)
			return
		}
		c.recordSessionEnd(session, err)
		c.releaseSession(session, session.hasExited(err), err)
	})
}

func (c *Coordinator) admitMemberMessage(ctx context.Context, session *session, message wire.Message) error {
	if report, isReport := message.(*wire.Report); !isReport || !report.HasExited { // A process can exit before it has the RegisterResponse.
		session.takeOver()
		session.hasAnswered = true
	}
	if padding, isProbe := message.(*wire.Probe); !isProbe {
		if err := c.memberMessages.WaitForTokens(ctx, session.member, 1); err != nil {
			return err
		}
	} else if len(padding.Padding) == 0 {
		session.conn.ReleaseBuffer()
		session.conn.ReserveAcknowledgements(0)
	}
	return c.handleMemberMessage(ctx, session, message)
}

func (c *Coordinator) handleMemberMessage(ctx context.Context, session *session, message wire.Message) error {
	switch message.(type) {
	case *wire.Report, *wire.LedgerReport:
	default:
		if c.config.Catalogs.IsRevoked(session.member) { // The session stays open only for its last report.
			return nil
		}
	}
	switch message := message.(type) {
	case *wire.Report:
		if err := message.Validate(); err != nil {
			return err
		}
		session.hasAnnouncedExit = session.hasAnnouncedExit || message.HasExited
		if message.Sequence < session.report.Sequence { // Another goroutine of the member has sent a newer one first.
			return nil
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
	case *wire.UpdateQuery:
		return c.handleUpdateQuery(session, message)
	case *wire.Probe:
		return session.handleProbe(len(message.Padding))
	default:
		return fmt.Errorf("%w: unexpected %T from a member", wire.ErrMalformed, message)
	}
	return nil
}
