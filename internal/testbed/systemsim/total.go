package systemsim

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"pollen/internal/origin/egress"
	"pollen/internal/platform/wait"
	"pollen/internal/testbed/audit"
)

// Total is the rule that all servers together send no more than the signed egress total.
const Total audit.Rule = "total"

const (
	// minEgressLimit is the lowest total that pollen.toml accepts, in bytes.
	minEgressLimit = 1_000_000
	// catalogAllowance is the time in which a running server must follow a new catalog.
	catalogAllowance = 2 * time.Second
	// meanResponseTime is how long the operator leaves a server stopped.
	meanResponseTime = 8 * time.Second
)

// total is the signed egress total, and what the simulated network has counted against it.
type total struct {
	swarm *swarm

	mutex sync.Mutex
	limit int64
	// earlierBytes is what the servers sent under earlier totals.
	earlierBytes int64
	maxShare     float64
}

// countSentBytes leaves out the resets from closed ports, which a stopped server does not send on Linux.
func countSentBytes(servers []*serverMachine) (byteCount int64) {
	for _, m := range servers {
		byteCount += m.network.SentBytes() - m.network.RefusalBytes()
	}
	return byteCount
}

// checkLocked returns the bytes sent under this total. That count only grows, so a check before each change finds every excess.
func (t *total) checkLocked() (sentBytes int64) {
	s := t.swarm
	sentBytes = countSentBytes(s.servers) - t.earlierBytes
	if t.limit == 0 {
		return sentBytes
	}
	t.maxShare = max(t.maxShare, float64(sentBytes)/float64(t.limit))
	if sentBytes > t.limit {
		s.evidence.addViolation(Total, "the servers had sent %d bytes by %v, expected at most %d", sentBytes, time.Since(s.start), t.limit)
	}
	return sentBytes
}

// checkAtEnd returns the highest share of a total that was sent.
func (t *total) checkAtEnd() float64 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.checkLocked()
	return t.maxShare
}

// changeLimit signs the result of computeLimit, which runs with the mutex held.
func (t *total) changeLimit(sign func() error, computeLimit func(sentBytes int64) int64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.limit = computeLimit(t.checkLocked())
	t.swarm.applySettings(map[string]any{"egress_limit": fmt.Sprint(t.limit, "B")}, sign)
}

// drawLimit raises or lowers the total, but leaves what the servers may send until they learn of it.
func (t *total) drawLimit(random *rand.Rand) {
	plan := &t.swarm.plan
	t.changeLimit(t.swarm.operator.Apply, func(sentBytes int64) int64 {
		return sentBytes + int64(float64(plan.Budget)*catalogAllowance.Seconds()) + drawLogUniform[int64](random, minEgressLimit, 8*minEgressLimit)
	})
}

// liftLimit raises the total, if there is one, beyond what the history can send.
func (t *total) liftLimit() {
	if t.swarm.plan.EgressLimit > 0 {
		t.changeLimit(t.swarm.operator.Apply, func(int64) int64 { return 1e12 })
	}
}

// startNewTotal follows the manual after the first origin has lost its count.
func (t *total) startNewTotal(account string) {
	s := t.swarm
	t.changeLimit(func() error { return s.operator.StartNewTotal(account) }, func(sentBytes int64) int64 {
		t.earlierBytes += sentBytes
		return t.limit
	})
	othersBytes := countSentBytes(s.servers[1:])
	s.sleepThroughOutage(nil, catalogAllowance)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.earlierBytes += countSentBytes(s.servers[1:]) - othersBytes // They may have used their former leases.
}

// respondToStops acts as the operator until ctx is done. After a delay, it doubles a total that is
// spent, and starts a new one if the count is lost.
func (t *total) respondToStops(ctx context.Context) {
	s, random := t.swarm, rand.New(rand.NewPCG(3, t.swarm.plan.Seed))
	for wait.Sleep(ctx, pollInterval) {
		for _, m := range s.servers {
			running := m.running.Load()
			if running == nil || running.Status().Egress.StopCause == nil {
				continue
			}
			s.evidence.addOutage(m.machine, pollInterval)
			switch status := running.Status().Egress; {
			case drawInstant(random, meanResponseTime) > pollInterval:
			case errors.Is(status.StopCause, egress.ErrSpent):
				t.changeLimit(s.operator.Apply, func(int64) int64 { return 2 * t.limit })
				s.sleepThroughOutage(nil, catalogAllowance)
			case errors.Is(status.StopCause, egress.ErrUnknownCount):
				t.startNewTotal(status.Account)
			}
		}
	}
}
