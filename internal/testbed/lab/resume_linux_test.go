package lab

import (
	"context"
	"errors"
	"fmt"
	"os/exec"
	"slices"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"pollen/internal/peer/swap"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/trace"
	"pollen/internal/testbed/localswarm"
	"pollen/internal/testbed/longtest"
	"pollen/internal/testbed/namespacetest"
)

func TestMemberKeepsItsSwapLogsAfterASuspendAndAnAddressChange(t *testing.T) {
	longtest.Require(t)
	if _, err := exec.LookPath("nft"); err != nil || testing.Short() {
		t.Skip("needs nft, and 30 s for every connection timeout to expire")
	}
	namespacetest.BuildPrograms(t)
	if !namespacetest.Enter(t) {
		return
	}
	// With fewer members than its partner target, a member reconnects to every earlier partner.
	m, err := prepareHomeSwarm(t.Context(), t.TempDir(), 2*time.Minute, "members=8")
	if err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithCancel(t.Context())
	var swarm errgroup.Group
	swarm.Go(func() error { defer cancel(); return m.runSwarm(ctx) })
	err = suspendAndMove(ctx, m.nodes[slices.IndexFunc(m.nodes, func(n *node) bool { return m.network.FindRouter(n.id) != nil })])
	cancel()
	if swarmErr := swarm.Wait(); !errors.Is(swarmErr, context.Canceled) {
		err = errors.Join(err, swarmErr)
	}
	if err := errors.Join(err, m.network.Close()); err != nil {
		t.Fatal(err)
	}
}

// suspendAndMove returns once member, after the disruption, has continued the
// swap log of an earlier partner without reusing a number of that log.
func suspendAndMove(ctx context.Context, member *node) error {
	const suspendDuration = 30 * time.Second
	lastReceived := map[identity.MemberID]uint64{}
	err := waitForEvent(ctx, member, func(event trace.Event) bool {
		// Such a partner has received a whole piece, so it does not refuse the member after the stall.
		if event.Kind == trace.PieceReceived && event.Sequence > swap.MaxBalance {
			lastReceived[event.Partner] = event.Sequence
		}
		return len(lastReceived) >= 4
	})
	if err != nil {
		return fmt.Errorf("wait for swaps before the suspend: %w", err)
	}
	member.sendSignal(syscall.SIGSTOP)
	disruptions := listDisruptions(0)
	change := disruptions[slices.IndexFunc(disruptions, func(d disruption) bool { return d.name == "device-address" })]
	if err := change.apply(member, member.machine.network.FindRouter(member.id)); err != nil {
		return err
	}
	time.Sleep(suspendDuration)
	resumeTime := time.Now().UnixNano()
	member.sendSignal(syscall.SIGCONT)

	// Only a swap requested after resumeTime counts: socket buffers hold older blocks.
	firstRequested := map[identity.MemberID]uint64{}
	err = waitForEvent(ctx, member, func(event trace.Event) bool {
		first, last := firstRequested[event.Partner], lastReceived[event.Partner]
		if event.Kind == trace.SwapRequested && event.Time > resumeTime && first == 0 {
			firstRequested[event.Partner] = event.Sequence
		}
		return event.Kind == trace.PieceReceived && last > 0 && first > last && event.Sequence >= first
	})
	if err != nil {
		return fmt.Errorf("wait for a swap beyond %v, with requests from %v: %w", lastReceived, firstRequested, err)
	}
	return nil
}

// waitForEvent replays member's trace until isExpected accepts an event.
func waitForEvent(ctx context.Context, member *node, isExpected func(trace.Event) bool) error {
	return localswarm.WaitUntil(ctx, func() (isFound bool, err error) {
		err = trace.ReadDirectory(member.recordDirectory, func(event trace.Event) { isFound = isExpected(event) || isFound })
		return isFound, err
	})
}
