// Package liveseed is the live part of an origin: it takes chunks from the feed, and
// gives viewers the stream clock, seeds and grants.
//
// policy.Seeder decides what to send, and the origin's budget.Limiter admits
// every byte. Each piece is verified, and then seeded without waiting for the rest of its
// chunk. Only the feed's last announcement is stored: after a restart the feed resends its
// recent chunks and the viewers reconnect. A Seeder is safe for concurrent use.
package liveseed

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"pollen/internal/live"
	"pollen/internal/live/policy"
	"pollen/internal/origin/budget"
	"pollen/internal/platform/host"
	"pollen/internal/platform/outbox"
	"pollen/internal/platform/wait"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/wire"
	"pollen/internal/transport"
)

const (
	assignmentInterval = 10 * time.Millisecond
	// maxLimiterBacklog is the budget time that assigned pieces may wait for. Beyond it,
	// other traffic is using the budget, and further assignments would expire unsent.
	maxLimiterBacklog = 100 * time.Millisecond
)

// Config holds a Seeder's dependencies.
type Config struct {
	OperatorKey ed25519.PublicKey
	Limiter     *budget.Limiter
	// Share returns this origin's fraction of the budget of all origins.
	Share func() float64
	// StateDirectory holds the feed's last announcement. If it is empty, nothing is stored.
	StateDirectory string
	// Catalog, unless nil, is the one at the start. A stored announcement whose key it revokes is ignored.
	Catalog *catalog.Catalog
	// Announce, unless nil, delivers a document to the coordinators.
	Announce func(context.Context, *wire.Document) error
	// FetchVersion, unless nil, returns that of the newest announcement on any coordinator.
	FetchVersion func(context.Context) (uint64, error)
	Host         host.Host
	Logger       *slog.Logger
}

// Totals counts a Seeder's work since it was created.
type Totals struct {
	ViewerCount  int
	SeededCount  int64
	GrantedCount int64
	// Alert tells the operator, in whole sentences, why viewers are missing chunks. It is
	// empty while the feed is healthy or absent.
	Alert string
}

// Seeder distributes the newest stream that a feed offers.
type Seeder struct {
	config     Config
	verifier   *live.Verifier
	checkpoint *checkpointStore
	// piecesOffered wakes Run; it has capacity one and drops further signals.
	piecesOffered wait.Signal
	noticesQueued wait.Signal

	mutex    sync.Mutex
	feed     *session // the control connection
	follower live.Follower
	health   feedHealth
	policy   *policy.Seeder
	chunks   []*feedChunk // unexpired
	viewers  map[identity.MemberID]*session
	// unnotified has the viewers that have yet to be told of the last change of the stream.
	unnotified map[identity.MemberID]*session
	totals     Totals
}

// New returns a Seeder without a stream.
func New(config Config) *Seeder {
	now := config.Host.LocalTime()
	return &Seeder{
		config:        config,
		verifier:      live.NewVerifier(config.OperatorKey),
		checkpoint:    openCheckpointStore(config),
		health:        feedHealth{repliedAt: now, completedAt: now},
		piecesOffered: wait.NewSignal(),
		noticesQueued: wait.NewSignal(),
		policy:        policy.NewSeeder(policy.Parameters{}, config.Host.NewRandom()),
		viewers:       map[identity.MemberID]*session{},
	}
}

// Serve handles a viewer's or the feed's connection until it is closed or fails.
func (s *Seeder) Serve(conn *transport.Conn, first wire.Message) error {
	session := &session{conn: conn}
	session.outbox = outbox.New(conn, maxQueueLength, session.sendMessages)
	defer session.outbox.Close()
	switch role := conn.Remote().Role; role {
	case identity.RoleFeed:
		return s.serveFeed(session, first)
	case identity.RoleMember:
		if _, isTest := first.(*wire.LiveUplinkTest); isTest {
			return serveUplinkTest(session, first)
		}
		return s.serveViewer(session, first)
	default:
		return fmt.Errorf("%w: role %v has no live session", wire.ErrMalformed, role)
	}
}

// Run assigns pieces until ctx is cancelled.
func (s *Seeder) Run(ctx context.Context) error {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	tasks.Go(func() { s.checkpoint.saveChanges(ctx) })
	tasks.Go(func() { s.monitorFeed(ctx) })
	tasks.Go(func() { s.followAnnouncedVersion(ctx) })
	tasks.Go(func() { s.sendQueuedNotices(ctx) })
	var nextAssignment <-chan time.Time
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-s.piecesOffered:
		case <-nextAssignment:
		}
		if s.assignPieces() {
			nextAssignment = time.After(assignmentInterval)
		}
	}
}

// Totals returns the current counts.
func (s *Seeder) Totals() Totals {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	totals := s.totals
	totals.ViewerCount, totals.Alert = len(s.viewers), s.describeAlertLocked()
	return totals
}

// assignPieces queues what the budget allows, and reports whether a chunk is unexpired.
func (s *Seeder) assignPieces() bool {
	refillRate, share := s.config.Limiter.Limits().RefillRate, s.config.Share()
	seedWaiterCount, grantWaiterCount := s.config.Limiter.CountWaiters(budget.LiveSeeding), s.config.Limiter.CountWaiters(budget.LiveGrant)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now, stream := s.config.Host.LocalTime(), s.follower.Stream
	for _, chunk := range s.chunks {
		if !chunk.isComplete && chunk.Published >= s.health.firstReplyTime && s.getAgeLocked(now, chunk.Header) > stream.MaxUploadTime() {
			s.health.lateUntil = now + lateAlertDuration
		}
	}
	s.chunks = slices.DeleteFunc(s.chunks, func(chunk *feedChunk) bool { return s.isExpiredLocked(now, chunk.Header) })
	pieceRate := policy.ComputePieceRate(stream, refillRate, share)
	s.policy.SetBudget(pieceRate, share)
	maxWaiterCount, assignPiece := int(pieceRate*maxLimiterBacklog.Seconds()), s.policy.Next
	if grantWaiterCount > maxWaiterCount {
		assignPiece = s.policy.NextSeed // The whole audience depends on the distinct seeds, which wait for no other traffic.
	}
	for seedWaiterCount <= maxWaiterCount {
		assignment, ok := assignPiece(now)
		if !ok {
			break
		}
		s.queueAssignmentLocked(now, assignment)
	}
	return len(s.chunks) > 0
}

func (s *Seeder) queueAssignmentLocked(now time.Duration, assignment policy.Assignment) {
	chunk := s.findChunkLocked(assignment.Piece.Sequence)
	if chunk == nil { // A correction of the clock has expired it, so no receipt will arrive.
		s.policy.Acknowledge(now, assignment.Member)
		return
	}
	priority, count := budget.LiveSeeding, &s.totals.SeededCount
	if assignment.IsGrant {
		count = &s.totals.GrantedCount
	}
	if assignment.IsGrant || assignment.IsExtra { // Viewers whose answers are late reconnect, which costs more than either gains.
		priority = budget.LiveGrant
	}
	*count++
	s.viewers[assignment.Member].enqueueMessage(priority, func() (wire.Message, error) { return chunk.ReadPiece(assignment.Piece.Index) })
}

func (s *Seeder) findChunkLocked(sequence uint64) *feedChunk {
	for _, chunk := range s.chunks {
		if chunk.Sequence == sequence {
			return chunk
		}
	}
	return nil
}
