package viewer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"pollen/internal/live"
	"pollen/internal/live/policy"
	"pollen/internal/platform/wait"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/trace"
	"pollen/internal/protocol/wire"
	"pollen/internal/transport"
)

const (
	minRedialDelay      = 375 * time.Millisecond
	maxRedialDelay      = 12 * time.Second
	catalogPollInterval = 250 * time.Millisecond
	// stableConnectionTime is how long a connection must last to reset the delay.
	stableConnectionTime = 8 * time.Second
	probeCheckInterval   = time.Second
	outboxCapacity       = 4 * policy.MaxUnacknowledgedCount
	// maxOriginLag is the number of publications by which an origin may be behind the swarm.
	maxOriginLag = 2
)

var (
	errOriginBehind   = errors.New("the origin does not receive the stream")
	errSearchFutile   = fmt.Errorf("%w, nor does any other", errOriginBehind)
	errOriginReplaced = errors.New("an origin of a lower rank has the stream")
)

// maintainSubscription keeps a connection to an origin, which supplies the stream
// clock, seeds and grants, until ctx is cancelled. Handshakes cost budget, so it makes
// one attempt at a time and gives each the transport's whole timeout.
func (s *session) maintainSubscription(ctx context.Context) {
	backoff := wait.Backoff{Initial: minRedialDelay, Maximum: maxRedialDelay, Jitter: 2.0 / 3, Entropy: s.viewer.config.Host}
	rank, search := 0, &originSearch{}
	drawDelay := func(failureCount int) time.Duration {
		if spread := s.computeRetrySpread(); spread > maxRedialDelay && failureCount >= len(s.viewer.config.Catalog().Origins) {
			return s.viewer.config.Host.RandomDuration(spread)
		}
		return backoff.DrawDelay(failureCount)
	}
	wait.Retry(ctx, drawDelay, func(int) wait.Outcome {
		origin, err := s.viewer.dialOrigin(ctx, rank)
		connectedAt := time.Now()
		for next := origin; next.Conn != nil; {
			origin = next
			next, err = s.runSubscription(ctx, origin, search)
		}
		if rank = s.viewer.findRank(origin.address) + 1; errors.Is(err, errSearchFutile) {
			rank = 0
		}
		s.viewer.config.Logger.Debug("no live connection to an origin", "cause", err)
		if time.Since(connectedAt) > stableConnectionTime {
			return wait.Stable
		}
		return wait.Failed
	})
}

// computeRetrySpread counts the members that watch, because the others make no attempt.
func (s *session) computeRetrySpread() time.Duration {
	return s.viewer.config.Catalog().ComputeAudienceSpread(int(s.audienceSize.Load()))
}

// originConnection has no Conn if the attempt at address has failed.
type originConnection struct {
	*transport.Conn
	address string
}

// dialOrigin connects to the origin at index rank, modulo their number, of the member's order.
func (v *Viewer) dialOrigin(ctx context.Context, rank int) (origin originConnection, err error) {
	origins := v.rankOrigins(v.waitForOrigins(ctx))
	if len(origins) == 0 {
		return origin, ctx.Err()
	}
	origin.address = origins[rank%len(origins)].Address
	origin.Conn, err = v.config.Endpoint.DialServer(ctx, origin.address, identity.RoleOrigin)
	return origin, err
}

// rankOrigins returns the member's order. It starts with the largest share while the viewer depends on one origin for the whole stream.
func (v *Viewer) rankOrigins(origins []catalog.Origin) []catalog.Origin {
	ranked := catalog.RankOrigins(v.config.Member, origins)
	if v.isUnsuppliedAlone.Load() {
		slices.SortStableFunc(ranked, func(a, b catalog.Origin) int { return cmp.Compare(b.Share, a.Share) })
	}
	return ranked
}

// findRank returns the index of address in the member's order, or -1 if the catalog does not list it.
func (v *Viewer) findRank(address string) int {
	current := v.config.Catalog()
	if current == nil {
		return -1
	}
	return slices.IndexFunc(v.rankOrigins(current.Origins), func(origin catalog.Origin) bool { return origin.Address == address })
}

// waitForOrigins returns nil if ctx is cancelled before a catalog names an origin.
func (v *Viewer) waitForOrigins(ctx context.Context) []catalog.Origin {
	for {
		if current := v.config.Catalog(); current != nil && len(current.Origins) > 0 {
			return current.Origins
		}
		if !wait.Sleep(ctx, catalogPollInterval) {
			return nil
		}
	}
}

// runSubscription closes origin. It returns the connection that replaces it, if there is one.
func (s *session) runSubscription(ctx context.Context, origin originConnection, search *originSearch) (preferred originConnection, err error) {
	outbox := make(chan wire.Message, outboxCapacity)
	s.setOutbox(outbox)
	defer s.setOutbox(nil)
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return s.sendMessages(ctx, origin.Conn, outbox) })
	group.Go(func() error { return s.receiveMessages(origin.Conn, search) })
	group.Go(func() error {
		preferred = s.waitForPreferredOrigin(ctx, origin.address)
		return errOriginReplaced
	})
	defer wait.StartTask(ctx, func(ctx context.Context) { s.maintainAdditionalOrigins(ctx, origin.address) })()
	<-ctx.Done()
	_ = origin.Close() // The group has the cause.
	err = group.Wait()
	return preferred, err
}

func (s *session) setOutbox(outbox chan wire.Message) {
	s.viewer.mutex.Lock()
	defer s.viewer.mutex.Unlock()
	s.outbox = outbox
	s.follower.Reconnect()
	s.submitLocked((*policy.Picker).ForgetDemand)
	_ = s.postProbeIfDueLocked() // A probe opens the session, and none is pending yet.
}

func (s *session) postProbeIfDueLocked() error {
	isDue, err := s.follower.PollProbe(s.viewer.config.Host.LocalTime())
	if isDue {
		s.postMessageLocked(&wire.LiveProbe{})
	}
	return err
}

func (s *session) sendMessages(ctx context.Context, conn *transport.Conn, outbox <-chan wire.Message) (err error) {
	for timer := time.NewTimer(wait.UntilTick(probeCheckInterval)); err == nil; {
		select {
		case <-ctx.Done():
			err = ctx.Err()
		case message := <-outbox:
			err = conn.Send(message)
		case <-timer.C:
			timer.Reset(wait.UntilTick(probeCheckInterval))
			s.viewer.mutex.Lock()
			err = s.postProbeIfDueLocked()
			s.viewer.mutex.Unlock()
		}
	}
	return err
}

func (s *session) receiveMessages(conn *transport.Conn, search *originSearch) error {
	for {
		message, err := conn.Receive()
		if err != nil {
			return err
		}
		switch message := message.(type) {
		case *wire.LiveStatus:
			if err = s.checkOriginFeed(search, message); err == nil {
				err = s.receiveStatus(message)
			}
		case *wire.LivePiece:
			if err = s.receivePiece(message); err == nil {
				s.viewer.mutex.Lock()
				s.postMessageLocked(&wire.LiveReceipt{})
				s.viewer.mutex.Unlock()
			}
		default:
			err = fmt.Errorf("%w: unexpected %T from the origin", wire.ErrMalformed, message)
		}
		if err != nil {
			return err
		}
	}
}

func (s *session) receiveStatus(status *wire.LiveStatus) error {
	v := s.viewer
	receivedAt := v.config.Host.LocalTime()
	// Read first, so that no round requests a piece that is already in the spool.
	var holdings []live.Holding
	stream, err := live.DecodeStream(status.Stream)
	if err == nil {
		holdings = v.spool.ListHoldings(findFirstTraded(stream), true)
	}
	s.audienceSize.Store(max(s.audienceSize.Load(), int64(status.AudienceSize)))
	current, retrySpread := v.config.Catalog(), s.computeRetrySpread()
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if current != nil && len(current.Origins) > 1 && s.isOriginBehindLocked(stream) {
		s.expectRangesLocked(receivedAt, status.Ranges)
		return errOriginBehind
	}
	s.follower.MinCheckInterval = retrySpread / 2
	isNewEpoch, err := s.handleStatusLocked(receivedAt, status)
	if err != nil {
		return err
	}
	if isNewEpoch {
		for _, holding := range holdings {
			s.queueArrivalLocked(holding)
		}
	}
	v.config.Engine.Wake()
	return s.postProbeIfDueLocked()
}

// isOriginBehindLocked reports whether an origin that states offered, which is zero for no
// stream, lacks chunks that the feed is known to deliver elsewhere.
func (s *session) isOriginBehindLocked(offered live.Stream) bool {
	v := s.viewer
	isOtherEpoch := v.announced.Stream.Epoch > offered.Epoch
	return v.isAnnouncedLocked() && (isOtherEpoch || max(s.newest.Sequence, v.announced.Stream.NextSequence) > offered.NextSequence+maxOriginLag*uint64(offered.RenditionCount()))
}

func (s *session) receivePiece(piece *wire.LivePiece) error {
	v := s.viewer
	header, err := v.verifier.VerifyPiece(piece)
	if err != nil {
		return fmt.Errorf("verify piece %d from the origin: %w", piece.Piece, err)
	}
	v.tracePiece(trace.PieceGranted, piece.Piece)
	if err := v.storePiece(header, piece); err != nil {
		return fmt.Errorf("store piece %d: %w", piece.Piece, err)
	}
	return nil
}
