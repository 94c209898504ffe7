package broadcast

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"pollen/internal/live"
	"pollen/internal/platform/wait"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/trace"
	"pollen/internal/protocol/wire"
	"pollen/internal/transport"
)

const (
	redialDelay = 250 * time.Millisecond
	dialTimeout = 10 * time.Second
)

// connectToOrigin passes serve a new connection, which it closes when ctx is cancelled.
func (f *feed) connectToOrigin(ctx context.Context, address string, serve func(*transport.Conn) error) error {
	dialContext, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	conn, err := f.endpoint.DialServer(dialContext, address, identity.RoleOrigin)
	if err != nil {
		return err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	err = serve(conn)
	if errors.Is(err, ErrKeyRevoked) {
		f.refusingOrigins.Store(address, true)
	}
	return err
}

// exchangeMessages sends request and returns the reply. After timeout it closes conn.
func exchangeMessages[Reply wire.Message](conn *transport.Conn, request wire.Message, timeout time.Duration) (reply Reply, err error) {
	defer time.AfterFunc(timeout, func() { _ = conn.Close() }).Stop()
	if err := conn.Send(request); err != nil {
		return reply, err
	}
	message, err := conn.Receive()
	if status, isStatus := message.(*wire.LiveStatus); isStatus && status.IsKeyRevoked {
		return reply, ErrKeyRevoked
	}
	reply, isExpected := message.(Reply)
	if err == nil && !isExpected {
		err = fmt.Errorf("%w: the origin answered %T with %T", wire.ErrMalformed, request, message)
	}
	return reply, err
}

// deliverToOrigin delivers every chunk to one origin, reconnecting as needed, until the
// origin has the last one or ctx is cancelled.
func (b *broadcaster) deliverToOrigin(ctx context.Context, address string) {
	lastFailure := ""
	wait.Retry(ctx, wait.Backoff{Initial: redialDelay, Maximum: redialDelay}.DrawDelay, func(int) wait.Outcome {
		err := b.connectToOrigin(ctx, address, func(conn *transport.Conn) error { return b.deliverStream(ctx, conn, address) })
		if err == nil || ctx.Err() != nil {
			return wait.Done
		}
		if err.Error() != lastFailure {
			lastFailure = err.Error()
			b.config.Logger.Warn("cannot deliver to an origin; retrying", "origin", address, "error", err)
		}
		return wait.Failed
	})
}

// deliverStream runs the control connection conn, and the upload that depends on it.
func (b *broadcaster) deliverStream(ctx context.Context, conn *transport.Conn, address string) error {
	offer, stream := b.describeStatus(false)
	offer.IsPaddingOnly, offer.PreviousEpoch = stream.NextSegment == stream.Epoch && !b.hasReceivedMedia(), b.previousEpoch
	greeting, err := exchangeMessages[*wire.LiveStatus](conn, offer, b.config.Deadline)
	if err == nil {
		err = b.mergeCheckpoint(greeting)
	}
	if err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	stream, err = b.answerProbe(conn)
	if err != nil {
		return err
	}
	group.Go(func() error { b.uploadChunks(ctx, address); return nil })
	group.Go(func() error { return b.reportPublications(ctx, conn, stream) })
	return group.Wait()
}

// reportPublications lets the origin sample the clock after each publication that follows
// reported, until the last.
func (b *broadcaster) reportPublications(ctx context.Context, conn *transport.Conn, reported live.Stream) (err error) {
	for err == nil && !reported.IsEnded {
		// Receiving meanwhile shows at once if the origin restarts.
		group, ctx := errgroup.WithContext(ctx)
		nextSequence := reported.NextSequence
		group.Go(func() error { return b.sendNotice(ctx, conn, nextSequence) })
		group.Go(func() (err error) { reported, err = b.answerProbe(conn); return err })
		err = group.Wait()
	}
	return err
}

// sendNotice tells the origin as soon as chunk sequence is published.
func (b *broadcaster) sendNotice(ctx context.Context, conn *transport.Conn, sequence uint64) error {
	for published := b.published.Changed(); b.getStream().NextSequence <= sequence; published = b.published.Changed() {
		select {
		case <-published:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	notice, _ := b.describeStatus(false)
	return conn.Send(notice)
}

// answerProbe waits for a probe, and returns the stream whose receipt the origin has confirmed.
func (b *broadcaster) answerProbe(conn *transport.Conn) (live.Stream, error) {
	timeout := time.AfterFunc(b.config.Deadline, func() { _ = conn.Close() })
	_, err := conn.Receive()
	timeout.Stop()
	if err != nil {
		return live.Stream{}, err
	}
	reply, stream := b.describeStatus(true)
	if _, err := exchangeMessages[*wire.LiveReceipt](conn, reply, b.config.Deadline); err != nil {
		return live.Stream{}, err
	}
	b.config.Trace.Record(trace.Event{Kind: trace.ChunkReady, Content: uint64(wire.LiveContent), Sequence: stream.NextSegment - 1, Piece: stream.Epoch})
	b.recordSample()
	if stream.IsEnded {
		b.markEndDelivered()
	}
	return stream, nil
}

func (b *broadcaster) describeStatus(isReply bool) (*wire.LiveStatus, live.Stream) {
	announcement := b.describeAnnouncement()
	announcement.IsCheckpoint = true
	status := &wire.LiveStatus{Stream: announcement.Stream.Encode(), IsReply: isReply, Announcement: b.signAnnouncement(announcement)}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	status.Time = b.readStreamTime()
	if b.pauseDetector.MeasurePause(b.config.Host) > 0 {
		b.lastJumpTime = status.Time
	}
	status.LastJumpTime = b.lastJumpTime
	return status, announcement.Stream
}

// mergeCheckpoint takes over what an origin knows of other runs. It stops this run if
// another has higher numbers, or has segments while this one has only padding.
func (b *broadcaster) mergeCheckpoint(greeting *wire.LiveStatus) error {
	observed, err := b.verifyObservation(greeting)
	if err != nil {
		return err
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.mergeObservation(observed)
	if b.stream.NextSegment == b.stream.Epoch && observed.checkpoint.Stream.Epoch < b.stream.Epoch {
		b.stream.ID = max(b.stream.ID, b.history.chooseStreamID(b.stream))
	}
	if greeting.IsPaddingRefused {
		b.successor = observed.checkpoint
		b.abort(errPaddingRefused)
		return errPaddingRefused
	}
	if !observed.checkpoint.Stream.Supersedes(b.stream) {
		return nil
	}
	b.otherPosition = b.otherPosition.merge(observed.getPosition())
	// A run that has never been on air does not yield on the word of another machine's wall clock.
	isEarlier := observed.signedAt-observed.checkpoint.StreamTime < b.startedAt || !observed.isMeasured && !isClosed(b.sampled)
	if err = ErrSuperseded; isEarlier && b.mayReplaceEarlierRun {
		err = errEarlierRun
	}
	b.successor = observed.checkpoint
	b.abort(err)
	return err
}
