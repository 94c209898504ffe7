package discovery

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"pollen/internal/exchange/catalogsync"
	"pollen/internal/platform/wait"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/match"
	"pollen/internal/protocol/trace"
	"pollen/internal/protocol/uneven"
	"pollen/internal/protocol/wire"
	"pollen/internal/transport"
)

const (
	// answerTimeout is the wait after which a coordinator counts as dead.
	answerTimeout = 8 * time.Second
	// finalReportTimeout limits the wait to send the last report at shutdown.
	finalReportTimeout = 2 * time.Second
	// agedReportInterval separates the reports with a wire.Period.Age. TCP delivers a retransmitted
	// report together with the later ones, of which the last dates the period to within this interval.
	agedReportInterval = 250 * time.Millisecond
)

// session is a registration with one coordinator.
type session struct {
	conn *transport.Conn
	// registrationTime is guarded by Service.mutex. A wire.OriginRestart advances it.
	registrationTime time.Time
	// answerMutex guards answerDeadline, which is conn's read deadline.
	answerMutex    sync.Mutex
	answerDeadline time.Time
	// The receiving goroutine sends on estimates and unevenIntroductions without
	// blocking, and closes closed after setting err.
	estimates           chan int64
	unevenIntroductions chan *wire.UnevenIntroductions
	updateAnswers       chan *wire.UpdateAnswer
	closed              chan struct{}
	err                 error
	receiptsArrived     wait.Signal
	ticket              atomic.Pointer[wire.ShortfallTicket]
	queryTime           atomic.Int64 // the Host.LocalTime of the unanswered query for the device record, or zero
	documents           *coordinatorDocuments
	// fallback is that of the registration. It joins the address book when the session ends.
	fallback []wire.Contact
}

// runSession connects to address, registers, and reports until the session ends. Each round trip before that has
// timeout, plus the time of the earlier ones. It returns for how long the member was registered, and why it no longer is.
func (s *Service) runSession(ctx context.Context, address string, timeout time.Duration) (time.Duration, error) {
	s.refuseRevokedKeys() // A saved catalog may not have been delivered yet.
	dialTime, formerVersions := time.Now(), s.documents.Snapshot().Versions
	conn, err := s.config.Endpoint.DialServer(transport.WithStepTimeout(ctx, timeout), address, identity.RoleCoordinator)
	if err != nil {
		return 0, err
	}
	defer conn.Close()
	// The handshake has shown that the coordinator runs, and has cost its budget. Behind a full
	// uplink it can take most of timeout, and would take as long at the next coordinator.
	timeout += time.Since(dialTime)
	setupContext, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	registration, offer, err := s.sendRegistration(setupContext, conn)
	if offer != nil {
		s.fetchOffer(ctx, offer) // The coordinator sends what is still missing.
		timeout += wire.ComputeTransferTimeout(int(offer.ByteCount))
		setupContext, cancel = context.WithTimeout(ctx, timeout)
		defer cancel()
		registration, _, err = s.sendRegistration(setupContext, conn)
	}
	if registration == nil || err != nil {
		return 0, fmt.Errorf("register within %s: %w", timeout, cmp.Or(setupContext.Err(), err, wire.ErrMalformed))
	}

	s.config.Trace.RecordDuration(trace.Registered, dialTime)
	defer s.config.Trace.Record(trace.Event{Kind: trace.RegistrationEnded})
	s.lacksCoordinator.Store(false)
	s.spreadRetest()
	if s.setSentinel(registration.IsSentinel) && s.documents.Snapshot().Versions != formerVersions {
		s.hasNews.Notify() // The others may still wait for its former coordinator.
	}
	defer s.addFallbackContacts(registration.Fallback)
	registered := time.Now()
	session := &session{
		conn: conn, registrationTime: registered, receiptsArrived: wait.NewSignal(), documents: newCoordinatorDocuments(registration.Versions), fallback: registration.Fallback,
		estimates: make(chan int64, 1), unevenIntroductions: make(chan *wire.UnevenIntroductions, uneven.MaxPoolSize), closed: make(chan struct{}),
		updateAnswers: make(chan *wire.UpdateAnswer, 1),
	}
	go func() {
		defer close(session.closed)
		session.err = s.receiveFromCoordinator(session)
	}()
	defer context.AfterFunc(ctx, func() { time.AfterFunc(finalReportTimeout, func() { conn.Close() }) })()
	var positions sync.WaitGroup
	defer positions.Wait()
	positions.Go(func() { s.sendPositions(session, registration.PositionInterval) })
	if !registration.IsDeviceUnknown {
		positions.Go(func() { s.sendQueries(session) })
	}
	if s.publishRoute(ctx, session, registration) == nil {
		s.setSession(session)
		stopConfirming := wait.StartTask(ctx, func(ctx context.Context) { s.confirmDocuments(ctx, session) })
		if session.isDistant() && wait.Sleep(ctx, conn.HandshakeDuration()) { // The first CandidateRequest precedes the padding.
			s.measureUploadRate(ctx, session, registration.ProbeBytes)
		}
		s.sendReports(ctx, session, registration.MinReportInterval)
		s.setSession(nil)
		defer stopConfirming() // It may be sending until conn is closed.
	}
	s.sendLastLedgerReport(ctx, session)
	s.waitForReceipts(ctx, session)
	conn.Close()
	<-session.closed
	return time.Since(registered), session.err
}

func (s *Service) refuseRevokedKeys() {
	if current := s.documents.Snapshot().Catalog; current != nil {
		catalogsync.RefuseRevokedKeys(s.config.Endpoint, current)
	}
}

// sendRegistration sends Register and accepts documents until RegisterResponse arrives, or an offer, which another Register must follow.
func (s *Service) sendRegistration(ctx context.Context, conn *transport.Conn) (*wire.RegisterResponse, *wire.DocumentOffer, error) {
	var isSent atomic.Bool
	defer context.AfterFunc(ctx, func() { s.abandonRegistration(conn, isSent.Load()) })()
	s.offeredFormerCatalog.Store(nil)
	report, _ := s.describeSelf()
	register := &wire.Register{
		Versions: s.documents.Snapshot().Versions, Report: report, ListenPort: s.config.Endpoint.Address().Port(),
		HasLedger: s.config.Ledger != nil, AcceptsOffer: true,
	}
	if retry := s.registrationRetry.Load(); retry != nil {
		register.Versions = retry.Versions
	}
	register.FirstGeneration, register.Generation = s.device.getGenerations()
	requestTime := s.config.Host.LocalTime()
	if err := conn.Send(register); err != nil {
		return nil, nil, err
	}
	for isSent.Store(true); ; {
		message, err := conn.Receive()
		switch message := message.(type) {
		case *wire.RegisterResponse:
			if s.config.OnPredecessors != nil && len(message.Predecessors) > 0 {
				s.config.OnPredecessors(message.Predecessors)
			}
			if err = s.acceptGeneration(message); err == nil && !message.IsDeviceUnknown {
				s.recordConfirmation(requestTime)
			}
			return message, nil, err
		case *wire.DocumentOffer:
			return nil, message, nil
		case *wire.Document, *wire.DocumentUpdate, *wire.CatalogStatus:
			err = s.acceptDuringRegistration(conn, message)
		case *wire.Receipts:
			s.deliverReceipts(message)
		}
		if err != nil {
			return nil, nil, err
		}
	}
}

// abandonRegistration closes conn. If Register isSent and the process exits, it says so first, because the coordinator cannot tell the close from a timeout.
func (s *Service) abandonRegistration(conn *transport.Conn, isSent bool) {
	defer conn.Close()
	if isSent && s.runContext.Err() != nil {
		defer time.AfterFunc(finalReportTimeout, func() { conn.Close() }).Stop()
		report, _ := s.describeSelf()
		report.HasExited = true
		_ = conn.Send(&report) // The registration ends either way.
	}
}

// publishRoute learns the member's rate and addresses and sends them, with any
// document that the coordinator lacks.
func (s *Service) publishRoute(ctx context.Context, session *session, registration *wire.RegisterResponse) error {
	if !session.isDistant() { // It comes first, so that it has begun when the origin client calls AwaitProbe.
		s.measureUploadRate(ctx, session, registration.ProbeBytes)
	}
	route := s.config.Endpoint.DiscoverRoute(ctx, session.conn, registration.ObservedAddress, s.listServers()...)
	s.mutex.Lock()
	s.self.Route = route
	s.addressProof = registration.AddressProof
	s.mutex.Unlock()
	s.config.Logger.Debug("registered with a coordinator", "reachability", route.Reachability)
	report, _ := s.describeSelf()
	s.announcePeerInfo()
	return session.conn.Send(append(s.documents.Snapshot().TakeNewer(&registration.Versions), &report, &wire.RouteUpdate{Route: route})...)
}

// listServers returns the addresses that can give a second view of the member's NAT.
func (s *Service) listServers() (addresses []string) {
	current := s.documents.Snapshot().Catalog
	if current == nil {
		return nil
	}
	for _, origin := range current.Origins {
		addresses = append(addresses, origin.Address)
	}
	return append(addresses, current.Coordinators...)
}

// sendReports reports important changes at once and progress periodically,
// until the session ends. The last report is sent after ctx is cancelled, so a
// member that exits on completion is counted.
func (s *Service) sendReports(ctx context.Context, session *session, minInterval time.Duration) {
	var sent wire.Report
	var nextRateReport time.Time // A fluctuating rate must not multiply the reports.
	timer := time.NewTimer(match.ComputeReportInterval(0, minInterval))
	defer timer.Stop()
	var receiptDue <-chan time.Time
	for registered := time.Now(); ctx.Err() == nil; {
		isDue := false
		select {
		case <-session.closed:
			return
		case <-s.reportChanged:
		case <-ctx.Done():
		case <-timer.C:
			isDue = true
		case <-receiptDue:
			if receiptDue = nil; s.awaitsReceipt() { // The verdict depends on it, and the next request may be minutes away.
				session.sendRequestWithin(max(answerTimeout, s.Catalog().ComputeRetrySpread()), &wire.Document{Kind: wire.KeysDocument})
			}
		}
		report, _ := s.describeSelf()
		if isDue || isStateChange(sent, report) || (isRateChange(sent, report) && time.Now().After(nextRateReport)) {
			if session.conn.Send(s.appendPosition(&report)...) != nil {
				return
			}
			if receiptDue == nil && slices.ContainsFunc(report.Periods, wire.Period.LacksReceipt) {
				receiptDue = time.After(answerTimeout)
			}
			s.announcePeerInfo()
			interval := match.IdleReportInterval
			if report.IsTrading() {
				interval = match.ComputeReportInterval(time.Since(registered), minInterval)
			}
			sent, nextRateReport = report, time.Now().Add(interval/4)
			if slices.ContainsFunc(report.Periods, wire.Period.HasAge) {
				interval = agedReportInterval
			}
			timer.Reset(interval)
		}
	}
	report, _ := s.describeSelf()
	report.HasExited = s.runContext.Err() != nil
	_ = session.conn.Send(s.appendPosition(&report)...) // The session ends either way.
}

func (s *Service) deliverReceipts(receipts *wire.Receipts) {
	if s.config.OnReceipts != nil {
		s.config.OnReceipts(receipts)
	}
}

// awaitsReceipt is false for a revoked member, which gets none.
func (s *Service) awaitsReceipt() bool {
	return !s.Catalog().IsRevoked(s.config.Identity.Member()) && slices.ContainsFunc(s.config.Report().Periods, wire.Period.LacksReceipt)
}

// waitForReceipts lets a member that exits on completion keep its receipt. The end of ctx closes session within finalReportTimeout.
func (s *Service) waitForReceipts(ctx context.Context, session *session) {
	for ctx.Err() != nil && s.awaitsReceipt() {
		select {
		case <-session.receiptsArrived:
		case <-time.After(agedReportInterval):
			if report, _ := s.describeSelf(); slices.ContainsFunc(report.Periods, wire.Period.HasAge) {
				_ = session.conn.Send(&report) // The session ends either way.
			}
		case <-session.closed:
			return
		}
	}
}

func isStateChange(before, after wire.Report) bool {
	return before.Content != after.Content || before.State != after.State || before.Stall != after.Stall || before.Obstacle != after.Obstacle ||
		before.TradesPack != after.TradesPack || before.Stream != after.Stream || before.Takedowns != after.Takedowns || before.Keys != after.Keys ||
		!slices.Equal(before.OtherPacks, after.OtherPacks) || before.SkipsFiles != after.SkipsFiles || before.OnlineHours != after.OnlineHours ||
		before.WasComplete != after.WasComplete || before.TakedownList != after.TakedownList || before.EmbargoList != after.EmbargoList ||
		!slices.Equal(before.Details, after.Details) || before.GetUpdate() != after.GetUpdate() ||
		!slices.EqualFunc(before.Periods, after.Periods, func(left, right wire.Period) bool { return left.ID == right.ID })
}

func isRateChange(before, after wire.Report) bool {
	const rateChangeFactor = 1.25
	return float64(max(before.UploadRate, after.UploadRate)) > rateChangeFactor*float64(min(before.UploadRate, after.UploadRate))
}

func (s *Service) receiveFromCoordinator(session *session) error {
	for {
		message, err := session.conn.Receive()
		switch message := message.(type) {
		case *wire.DocumentOffer:
			trySend(session.documents.offers, message)
		case *wire.DocumentRequest:
			err = s.sendRequestedCatalog(session.conn, message)
		case *wire.Document, *wire.DocumentUpdate, *wire.CatalogStatus:
			err = s.acceptPush(session, message)
			if document, ok := message.(*wire.Document); ok && document.Kind == wire.KeysDocument && err == nil {
				s.setSentinel(document.IsSentinel || s.isSentinel.Load())
				err = session.recordAnswer()
			}
		case *wire.DeviceRecord:
			err = s.handleDeviceRecord(session, message)
		case *wire.Signal:
			s.acceptSignal(receivedSignal{message, signalSender{member: message.Source.Member}, session.sendSignal})
		case *wire.Candidates:
			err = session.recordAnswer()
			s.acceptIntroductions(message)
		case *wire.UpdateAnswer:
			err = session.recordAnswer()
			trySend(session.updateAnswers, message)
		case *wire.UploadQuota:
			s.setQuota(*message)
		case *wire.UnevenIntroductions:
			trySend(session.unevenIntroductions, message)
		case *wire.SwarmHours:
			s.swarmHours.Store(&message.Swarm)
		case *wire.ShortfallTicket:
			session.ticket.Store(message)
		case *wire.Receipts:
			s.deliverReceipts(message)
			session.receiptsArrived.Notify()
		case *wire.OriginRestart:
			s.mutex.Lock()
			session.registrationTime = time.Now()
			s.mutex.Unlock()
		case *wire.RateEstimate:
			trySend(session.estimates, message.BytesPerSecond)
		}
		if err != nil {
			return err
		}
	}
}

// trySend sends value unless channel is full.
func trySend[T any](channel chan<- T, value T) {
	select {
	case channel <- value:
	default:
	}
}

func (s *session) sendSignal(signal wire.Message) {
	_ = s.conn.Send(signal) // A failure ends the session.
}

// sendRequest sends messages, and ends the session unless they are answered within answerTimeout.
func (s *session) sendRequest(messages ...wire.Message) {
	s.sendRequestWithin(answerTimeout, messages...)
}

func (s *session) sendRequestWithin(timeout time.Duration, messages ...wire.Message) {
	if s.expectAnswer(time.Now().Add(timeout)) != nil || s.conn.Send(messages...) != nil {
		s.conn.Close()
	}
}

// expectAnswer keeps an earlier deadline, which repeated requests would otherwise postpone.
func (s *session) expectAnswer(deadline time.Time) error {
	s.answerMutex.Lock()
	defer s.answerMutex.Unlock()
	if !s.answerDeadline.IsZero() && s.answerDeadline.Before(deadline) {
		return nil
	}
	s.answerDeadline = deadline
	return s.conn.SetReadDeadline(deadline)
}

func (s *session) recordAnswer() error {
	s.answerMutex.Lock()
	defer s.answerMutex.Unlock()
	s.answerDeadline = time.Time{}
	return s.conn.SetReadDeadline(time.Time{})
}

// setSession replaces the session, with nil when it has ended.
func (s *Service) setSession(current *session) {
	s.updateSources(func() {
		s.session = current
		s.serverContactTime.Store(int64(s.config.Host.LocalTime()))
		s.hasSession.Store(current != nil)
		for _, queue := range s.queues {
			queue.requested = time.Time{}
		}
		if current != nil {
			s.book.resetBackoffs()
		}
	})
}

// GetRegistrationTime returns when the session with a coordinator began or last announced an origin's restart, or the zero value without one.
func (s *Service) GetRegistrationTime() time.Time {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.session == nil {
		return time.Time{}
	}
	return s.session.registrationTime
}
