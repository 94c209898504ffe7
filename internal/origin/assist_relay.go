package origin

import (
	"context"
	"fmt"
	"time"

	"pollen/internal/exchange/catalogsync"
	"pollen/internal/origin/superseed"
	"pollen/internal/platform/wait"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/wire"
	"pollen/internal/transport"
)

// relayClaims passes the claims of this origin's members to the origin that assists, while that is another, until ctx is done.
func (o *Origin) relayClaims(ctx context.Context) {
	for interval := minAssistCopyInterval; wait.Sleep(ctx, interval); {
		current, byteCount := o.config.Directory.Catalog(), 0
		for _, d := range o.listDistributions() {
			if current.AssistLimit == 0 || current.FindAssistingOrigin() == o.config.Address {
				break
			}
			if request := d.listClaims(interval); len(request.Claims) > 0 {
				byteCount += assistCopyBytes + 2*len(request.Claims)*assistEntryBytes
				if err := o.askOrigin(ctx, current.FindAssistingOrigin(), request, d.addRelayedAssist); err != nil {
					o.config.Logger.Debug("no answer to relayed claims", "error", err)
				}
			}
		}
		interval = max(minAssistCopyInterval, catalogsync.ComputePause(current, byteCount, assistCopyShare))
	}
}

func (d *distribution) listClaims(interval time.Duration) *wire.AssistClaims {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	request := &wire.AssistClaims{Content: d.content}
	for _, claim := range d.superSeeder.ListClaims(time.Now(), wire.MaxAssistClaimCount, interval) {
		request.Claims = append(request.Claims, wire.AssistClaim(claim))
	}
	return request
}

func (d *distribution) addRelayedAssist(message wire.Message) (isLast bool, err error) {
	answer, isAnswer := message.(*wire.AssistClaims)
	if !isAnswer {
		return true, fmt.Errorf("%w: %T answers relayed claims", wire.ErrMalformed, message)
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, claim := range answer.Claims {
		d.superSeeder.AddRelayedAssist(superseed.Claim(claim))
	}
	d.wake.Notify()
	return true, nil
}

// serveClaims answers request with the claims that it has charged, once those are stored.
func (o *Origin) serveClaims(conn *transport.Conn, request *wire.AssistClaims) error {
	answer := &wire.AssistClaims{Content: request.Content}
	if d := o.findDistribution(request.Content); d != nil {
		for _, claim := range request.Claims {
			if d.chargeClaim(superseed.Claim(claim)) {
				d.log.recordAssist(claim.Member, int64(claim.BatchCount)*int64(d.header.PieceSize))
				answer.Claims = append(answer.Claims, claim)
			}
		}
	}
	return conn.Send(answer)
}

func (d *distribution) chargeClaim(claim superseed.Claim) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.superSeeder.SetRemainingEgress(d.computeRemainingEgress())
	d.superSeeder.SetOtherAssist(d.counters.sumAssistBytes() - d.assistBytes)
	isCharged := d.superSeeder.ChargeClaim(time.Now(), claim)
	if isCharged {
		d.countAssistLocked(claim.BatchCount)
	}
	return isCharged
}

// askOrigin sends request to the origin at address, and passes each answer to apply until that returns true or an error.
func (o *Origin) askOrigin(ctx context.Context, address string, request wire.Message, apply func(wire.Message) (isLast bool, err error)) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	timeout := time.AfterFunc(assistCopyTimeout, cancel)
	defer timeout.Stop()
	conn, err := o.endpoint.DialServer(ctx, address, identity.RoleOrigin)
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { closeConnection(conn) })
	err = conn.Send(request)
	for isLast := false; err == nil && !isLast; timeout.Reset(assistCopyTimeout) {
		var answer wire.Message
		if answer, err = conn.Receive(); err == nil {
			isLast, err = apply(answer)
		}
	}
	return err
}
