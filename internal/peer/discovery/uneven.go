package discovery

import (
	"cmp"
	"context"
	"sync"
	"time"

	"pollen/internal/platform/wait"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/manifest"
	"pollen/internal/protocol/presence"
	"pollen/internal/protocol/uneven"
	"pollen/internal/protocol/wire"
	"pollen/internal/transport"
	"pollen/internal/transport/nat/entries"
)

// recipientDelay lets a donor expect the connection before its recipient dials or punches, even if
// the donor's introduction arrived later.
const recipientDelay = time.Second

// UnevenTrader is a member's side of the uneven swaps of one pack.
type UnevenTrader interface {
	// ComputeTerms need not set their Content. Unlike the other methods, it has one caller at a time.
	ComputeTerms() wire.UnevenTerms
	CanDonate(recipient identity.MemberID) bool
	// Donate runs one uneven swap on conn, and closes it.
	Donate(ctx context.Context, conn *transport.Conn) error
}

// ArrangeUnevenSwaps keeps the coordinator informed of the terms of trader for the pack of header, and
// connects to the members that it introduces, until ctx is done. Without a coordinator there are none.
func (s *Service) ArrangeUnevenSwaps(ctx context.Context, header *manifest.Header, trader UnevenTrader) {
	var swaps sync.WaitGroup
	defer swaps.Wait()
	content, ticks := wire.ContentID(header.ContentID()), time.Tick(uneven.ComputeInterval(header))
	var informed *session
	var sent wire.UnevenTerms
	for {
		var answers <-chan *wire.UnevenIntroductions // Without terms, those are for another pack.
		if sent.HourlyCount > 0 {
			answers = informed.unevenIntroductions
		}
		select {
		case <-ctx.Done():
			return
		case <-ticks:
			current, terms := s.getSession(), trader.ComputeTerms()
			if current != nil && current != informed {
				informed, sent = current, wire.UnevenTerms{}
			}
			if current != nil && uneven.IsUpdateDue(sent, terms) {
				sent, terms.Content = terms, content
				_ = current.conn.Send(&terms) // A failure ends the session.
			}
		case introductions := <-answers:
			// Earlier terms may still have been in force at the coordinator.
			if introductions.Content != content || introductions.IsDonor && sent.Shortfall > 0 {
				continue
			}
			for _, contact := range introductions.Contacts {
				swaps.Go(func() { s.runUnevenSwap(ctx, header, trader, contact, introductions.IsDonor) })
			}
		}
	}
}

func (s *Service) runUnevenSwap(ctx context.Context, header *manifest.Header, trader UnevenTrader, other wire.Contact, isDonor bool) {
	waitForTurn := func(delay time.Duration) bool {
		return wait.Sleep(ctx, delay) && s.config.Endpoint.CountFreeEntries(entries.Dial) > uneven.ReservedEntryCount
	}
	var err error
	if self := s.config.Identity.Member(); isDonor {
		if waitForTurn(uneven.ComputeConnectDelay(header, self, other.Member)) && trader.CanDonate(other.Member) {
			err = s.donateTo(ctx, trader, other)
		}
	} else if waitForTurn(uneven.ComputeConnectDelay(header, other.Member, self) + recipientDelay) {
		err = s.answerSignal(ctx, receivedSignal{Signal: &wire.Signal{Source: other}})
	}
	if err != nil {
		s.config.Logger.Debug("an uneven swap failed", "member", other.Member, "error", err)
	}
}

func (s *Service) donateTo(ctx context.Context, trader UnevenTrader, recipient wire.Contact) error {
	connectContext, cancel := context.WithTimeout(ctx, recipientDelay+connectTimeout)
	defer cancel()
	// The recipient's own introduction replaces the signal.
	conn, err := s.config.Endpoint.Connect(connectContext, recipient.Member, recipient.Route, func() error { return nil })
	if err != nil {
		return err
	}
	return trader.Donate(ctx, conn)
}

// SwarmHours returns the last sample from a coordinator, or nil.
func (s *Service) SwarmHours() presence.Swarm {
	return *cmp.Or(s.swarmHours.Load(), new(presence.Swarm))
}
