package discovery

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"pollen/internal/platform/host"
	"pollen/internal/platform/wait"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/identity"
	"pollen/internal/transport"
)

const (
	// registrationsPerSecond is the rate at which returning members reach one
	// coordinator: about one core of TLS handshakes.
	registrationsPerSecond = 1500
	minimumBackoff         = 200 * time.Millisecond
	maximumBackoff         = 4 * time.Second
	// The range of the delay doubles up to the catalog's retry spread, which applies after fullSpreadRoundCount failed rounds.
	// It allows for the attempts of all members, while the loss of some coordinators displaces only a part of them.
	fullSpreadRoundCount = 3
	// Over retestSpreadFactor times that spread, one registration of each member takes about 2% of the budget.
	retestSpreadFactor = 60
	// The registration timeout doubles after a round in which it expired, so that an
	// overloaded coordinator does not complete handshakes for members that have given up.
	FirstRegistrationTimeout   = 4 * time.Second
	MaximumRegistrationTimeout = 32 * time.Second
)

// DrawReconnectDelay returns a random wait after losing a coordinator, or after
// failedRoundCount rounds in which none answered. The range grows with
// membersPerCoordinator, so a restarted coordinator is not overrun.
func DrawReconnectDelay(machine host.Host, membersPerCoordinator, failedRoundCount int) time.Duration {
	spread := time.Duration(membersPerCoordinator) * time.Second / registrationsPerSecond
	return machine.RandomDuration(max(spread, wait.Backoff{Initial: minimumBackoff, Maximum: maximumBackoff}.ComputeDelay(failedRoundCount)))
}

// DrawRegistrationDelay is DrawReconnectDelay for the shards and the budget of current, which may be nil.
func DrawRegistrationDelay(machine host.Host, current *catalog.Catalog, failedRoundCount int) time.Duration {
	var membersPerCoordinator int
	if current != nil && len(current.Coordinators) > 0 {
		membersPerCoordinator = current.MemberCount / len(current.Coordinators)
	}
	delay := DrawReconnectDelay(machine, membersPerCoordinator, failedRoundCount)
	if spread := current.ComputeRetrySpread(); failedRoundCount > 0 && spread > maximumBackoff {
		return max(delay, machine.RandomDuration(spread>>max(fullSpreadRoundCount-failedRoundCount, 0)))
	}
	return delay
}

// spreadRetest keeps the members that have started together from registering again together, 10 minutes
// later, which in a large audience would take a quarter of the budget (journal/viewer-admission.md).
func (s *Service) spreadRetest() {
	if spread := s.Catalog().ComputeRetrySpread(); spread > maximumBackoff {
		s.config.Endpoint.PostponeRetest(s.config.Host.RandomDuration(retestSpreadFactor * spread))
	}
}

// listCoordinators returns the addresses in order of preference. Those that only the invitation has come last:
// a saved catalog may be so old that none of its own still answers.
func (s *Service) listCoordinators() (addresses []string) {
	member := s.config.Identity.Member()
	if current := s.Catalog(); current != nil {
		addresses = catalog.RankCoordinators(member, current.Coordinators)
	}
	if silent := s.silentCoordinator.Load(); silent != nil && slices.Contains(addresses, *silent) {
		addresses = append(slices.DeleteFunc(addresses, func(address string) bool { return address == *silent }), *silent)
	}
	for _, address := range catalog.RankCoordinators(member, s.config.Identity.Coordinators()) {
		if !slices.Contains(addresses, address) {
			addresses = append(addresses, address)
		}
	}
	return addresses
}

// RetryRegistration dials the coordinators at once, unless the member has a session. It never blocks.
func (s *Service) RetryRegistration() {
	if !s.IsRegistered() {
		s.retryRequested.Notify()
	}
}

// registerUntilNetworkChanges returns nil when the device wakes or changes its address, and after RetryRegistration.
func (s *Service) registerUntilNetworkChanges(ctx context.Context) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	networkChanged, result := s.config.Endpoint.NetworkChanged(), make(chan error)
	go func() { result <- s.maintainRegistration(ctx) }()
	select {
	case err := <-result:
		return err
	case <-networkChanged:
	case <-s.retryRequested:
	}
	cancel(transport.ErrNetworkChanged)
	return <-result
}

func (s *Service) maintainRegistration(ctx context.Context) (permanentErr error) {
	drawDelay := func(failedRoundCount int) time.Duration {
		if s.isSentinel.Load() {
			return DrawReconnectDelay(s.config.Host, 0, failedRoundCount)
		}
		return DrawRegistrationDelay(s.config.Host, s.Catalog(), failedRoundCount)
	}
	hasWarned, timeout := false, FirstRegistrationTimeout
	wait.Retry(ctx, drawDelay, func(int) wait.Outcome {
		duration, err := s.tryCoordinators(ctx, &timeout)
		switch {
		case duration > maximumBackoff:
			hasWarned, timeout = false, FirstRegistrationTimeout
			return wait.Stable
		case errors.Is(err, identity.ErrWrongOperator) && s.documents.Snapshot().Catalog == nil:
			permanentErr = err
			return wait.Done
		case duration == 0 && !hasWarned && ctx.Err() == nil:
			s.config.Logger.Warn("no coordinator is reachable; retrying", "error", err)
			hasWarned = true
		}
		return wait.Failed
	})
	return permanentErr
}

// tryCoordinators runs a session with the first coordinator that answers within
// timeout, and returns its duration. If none answers it returns an error, which
// wraps identity.ErrWrongOperator only if that was the cause for all of them.
func (s *Service) tryCoordinators(ctx context.Context, timeout *time.Duration) (time.Duration, error) {
	addresses := s.listCoordinators()
	failure := fmt.Errorf("the invitation is not valid at %s: %w", strings.Join(addresses, " or "), identity.ErrWrongOperator)
	roundTimeout := *timeout
	for _, address := range addresses {
		if s.device.isReplaced.Load() {
			<-ctx.Done() // A registration would end the session of the other device.
			return 0, ErrReplaced
		}
		duration, err := s.runSession(ctx, address, roundTimeout)
		if errors.Is(err, errGenerationOutdated) || errors.Is(err, errOtherBranch) { // The coordinator answers, and two devices may be trading.
			duration, err = s.runSession(ctx, address, roundTimeout)
		}
		s.config.Logger.Debug("no session with a coordinator", "address", address, "error", err)
		if duration > 0 {
			if s.silentCoordinator.Store(nil); errors.Is(err, os.ErrDeadlineExceeded) {
				s.silentCoordinator.Store(&address)
			}
			return duration, nil
		}
		if errors.Is(err, context.DeadlineExceeded) {
			*timeout = min(roundTimeout*2, MaximumRegistrationTimeout)
		}
		if !errors.Is(err, identity.ErrWrongOperator) {
			failure = err
		}
	}
	if ctx.Err() == nil {
		s.lacksCoordinator.Store(true)
	}
	if s.config.OnUnreachable != nil {
		s.config.OnUnreachable()
	}
	return 0, failure
}
