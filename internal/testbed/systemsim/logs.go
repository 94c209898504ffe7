package systemsim

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"time"

	"pollen/internal/peer/swap"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/wire"
	"pollen/internal/testbed/audit"
)

// Protocol is the rule that no honest node is accused of breaking a protocol, and that
// only a lost disk or lost pieces end the trading of a pair.
const Protocol audit.Rule = "protocol"

// logChecker is a slog.Handler that checks every error that one node logs, at any level.
type logChecker struct {
	slog.Handler
	swarm *swarm
	name  string
}

func (s *swarm) newLogger(name string) *slog.Logger {
	return slog.New(logChecker{s.logger.With("node", name).Handler(), s, name})
}

func (logChecker) Enabled(context.Context, slog.Level) bool { return true }

func (c logChecker) WithAttrs(attributes []slog.Attr) slog.Handler {
	return logChecker{c.Handler.WithAttrs(attributes), c.swarm, c.name}
}

func (c logChecker) Handle(ctx context.Context, record slog.Record) error {
	logged := pairError{pair: pair{memberName: c.name}, time: record.Time}
	for attribute := range record.Attrs {
		switch value := attribute.Value.Any().(type) {
		case identity.MemberID:
			logged.partner = value
		case time.Duration:
			logged.sessionStart = record.Time.Add(-value)
		case error:
			if errors.Is(value, swap.ErrProtocol) || errors.Is(value, wire.ErrMalformed) {
				c.swarm.evidence.addViolation(Protocol, "%s at %v: %s: %v", c.name, record.Time.Sub(c.swarm.start), record.Message, value)
			}
			if isPairError(value) {
				logged.err = value
			}
			if errors.Is(value, swap.ErrExhausted) || errors.Is(value, swap.ErrHistoryLost) {
				c.swarm.evidence.refusedPairs.Store(logged.pair, true)
			}
		}
	}
	if logged.err != nil {
		c.swarm.evidence.addPairError(logged)
	}
	if !c.Handler.Enabled(ctx, record.Level) {
		return nil
	}
	return c.Handler.Handle(ctx, record)
}

func (p *Plan) hasFault(kinds ...FaultKind) bool {
	return slices.ContainsFunc(p.Faults, func(fault Fault) bool { return slices.Contains(kinds, fault.Kind) })
}
