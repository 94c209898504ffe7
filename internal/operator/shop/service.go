// Package shop serves the HTTP API of openapi.yaml to a ticket shop.
//
// One goroutine applies the waiting requests, in order, to the newest state of the change log's storage, and appends them as one
// entry. It first takes what the servers have, in case the storage has lost it. A request is answered once the storage, and every
// server that answers, has the entry on which its result rests. So
// any number of Services and commands are linearizable together. A Service stores nothing else, and may be killed at any time.
package shop

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"slices"
	"time"

	"pollen/internal/operator"
	"pollen/internal/operator/state"
	"pollen/internal/platform/wait"
	"pollen/internal/protocol/changelog"
)

const (
	maxWaitingCount = 1024
	maxBatchCount   = 256
	// minBatchInterval limits the entries, each of which every server must save.
	minBatchInterval = 25 * time.Millisecond
)

// Config configures a Service.
type Config struct {
	// Directory must have a shop key. No other goroutine may write through it.
	Directory *operator.Directory
	Servers   Servers
	Logger    *slog.Logger
}

// Servers has the methods of catalogsync.Pusher that reconcile the log of Config.Directory with the servers' copies.
type Servers interface {
	StartRound() uint64
	CatchUp(ctx context.Context, round uint64, readStorage func()) error
	NeedsWholeAmendments() bool
	WaitForCopies(ctx context.Context, chain *changelog.Chain) error
	ComputeIdleInterval() time.Duration
}

// Service answers the requests of its Handler while Run runs.
type Service struct {
	config Config
	log    *operator.ShopLog
	calls  chan *call
	// loggedFailure is owned by Run.
	loggedFailure string
}

// call is a valid request that waits for its batch.
type call struct {
	operation *operation
	request   request
	key       *operator.ShopKey
	// identity has the Key and the Fingerprint of a write.
	identity state.Request
	// round is that of Servers at the request's arrival.
	round uint64
	// abandoned is closed once nobody waits for the outcome.
	abandoned <-chan struct{}
	outcomes  chan outcome
}

// outcome is the result of a call. view is the state after its batch.
type outcome struct {
	result state.Request
	found  []memberBody
	view   *state.View
	err    error
}

// New returns a Service that has sent no request yet.
func New(config Config) *Service {
	return &Service{config: config, log: config.Directory.NewShopLog(), calls: make(chan *call, maxWaitingCount)}
}

// Run applies the requests until ctx is done.
func (s *Service) Run(ctx context.Context) {
	s.runBatch(ctx, nil) // It builds the indexes, and logs why the log cannot be used.
	for {
		select {
		case <-ctx.Done():
			return
		case <-time.After(s.config.Servers.ComputeIdleInterval()): // It refills a restored server, or a storage that has lost entries.
			s.runBatch(ctx, nil)
		case first := <-s.calls:
			batch, start := []*call{first}, time.Now()
			for len(batch) < maxBatchCount && len(s.calls) > 0 {
				batch = append(batch, <-s.calls)
			}
			if key := s.runBatch(ctx, slices.DeleteFunc(batch, (*call).isAbandoned)); key != nil {
				s.logFailure(s.log.AppendSummary(ctx, key))
				wait.Sleep(ctx, minBatchInterval-time.Since(start))
			}
		}
	}
}

func (c *call) isAbandoned() bool {
	select {
	case <-c.abandoned:
		return true
	default:
		return false
	}
}

// runBatch gives each call its outcome. It returns the key of the entry that it has appended, or nil.
func (s *Service) runBatch(ctx context.Context, batch []*call) (key *operator.ShopKey) {
	outcomes := make([]outcome, len(batch))
	mayWrite := slices.ContainsFunc(batch, func(c *call) bool { return c.operation.isWrite() })
	var view *state.View
	err := s.config.Servers.CatchUp(ctx, s.findRequiredRound(batch), s.config.Directory.RefreshCatalog)
	if err == nil {
		s.log.WritesWholeAmendments = s.config.Servers.NeedsWholeAmendments()
		view, err = s.log.Update(ctx, mayWrite, func(t *operator.ShopTransaction) {
			for index, c := range batch {
				outcomes[index] = c.applyTo(t)
			}
			key = t.Key
		})
	}
	if isLimit(err) && len(batch) > 1 { // Only some of them need room.
		for _, c := range batch {
			s.runBatch(ctx, []*call{c})
		}
		return nil
	}
	if s.logFailure(err); err != nil {
		key = nil
	}
	for index, c := range batch {
		if outcomes[index].view = view; err != nil {
			outcomes[index] = outcome{err: newLogError(err)}
		}
		c.outcomes <- outcomes[index]
	}
	return key
}

// findRequiredRound returns the round of the last call of batch, so that the push of the previous batch may already answer for it.
func (s *Service) findRequiredRound(batch []*call) uint64 {
	if len(batch) == 0 {
		return s.config.Servers.StartRound()
	}
	return slices.MaxFunc(batch, func(left, right *call) int { return cmp.Compare(left.round, right.round) }).round
}

func (s *Service) logFailure(err error) {
	switch {
	case err == nil && s.loggedFailure != "":
		s.loggedFailure = ""
		s.config.Logger.Info("the change log is usable again")
	case err != nil && newLogError(err).Code != s.loggedFailure && !errors.Is(err, context.Canceled):
		s.loggedFailure = newLogError(err).Code
		s.config.Logger.Error("the shop's requests fail", "error", err)
	}
}

// applyTo changes t only if it succeeds.
func (c *call) applyTo(t *operator.ShopTransaction) outcome {
	if c.isAbandoned() { // It may have been given up since its batch began, and another server may have refused its repetition.
		return outcome{err: errTimeout}
	}
	if !c.key.IsActive(t.Catalog) {
		return outcome{err: errRevokedKey}
	}
	if !c.operation.isWrite() {
		found, err := findMembers(t, c.request)
		return outcome{found: found, err: c.request.describeRefusal(err)}
	}
	if earlier, exists := t.FindRequest(c.identity.Key); exists && earlier.Fingerprint == c.identity.Fingerprint {
		return outcome{result: earlier}
	} else if exists {
		return outcome{err: errReusedKey}
	}
	result, err := c.identity, c.request.checkGroups(t)
	if err == nil { // Any other operation finds no member for an erased address.
		err = t.CheckFormerAddress(c.key.AddressKey, c.request.Email, c.request.Readmit || !slices.Contains(c.operation.fields, fieldReadmit))
	}
	if err == nil {
		result.Members, result.IsNew, err = c.operation.apply(t, c.request)
	}
	if err != nil {
		return outcome{err: c.request.describeRefusal(err)}
	}
	t.Key = c.key
	t.AddRequest(result)
	return outcome{result: result}
}
