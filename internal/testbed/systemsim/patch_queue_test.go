package systemsim

import (
	"maps"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/trace"
)

type transferKey struct {
	sender, receiver         identity.MemberID
	sequence, content, piece uint64
}

// listOpenTransfers returns the transfers that either side had agreed by end, and that their receiver had not received.
func listOpenTransfers(s *swarm, end time.Time) map[transferKey]bool {
	transfers, received := map[transferKey]bool{}, map[transferKey]bool{}
	for index, m := range s.members {
		member := identity.MemberID(index + 1)
		m.visitEvents(func(event trace.Event) {
			switch {
			case event.Time > end.UnixNano():
			case event.Kind == trace.SwapAgreed:
				transfers[transferKey{member, event.Partner, event.Sequence, event.Content, event.Piece}] = true
				transfers[transferKey{event.Partner, member, event.Sequence, event.Content, event.OtherPiece}] = true
			case event.Kind == trace.PieceReceived:
				received[transferKey{event.Partner, member, event.Sequence, event.Content, event.Piece}] = true
			}
		})
	}
	maps.DeleteFunc(transfers, func(key transferKey, _ bool) bool { return received[key] })
	return transfers
}

// The patches take longer than a member waits on one connection, because of their headers and handshakes.
func TestEveryMemberGetsTheLargestPatchWithoutTrading(t *testing.T) {
	if testing.Short() {
		t.Skip("it is slow under the race detector")
	}
	t.Parallel()
	directory, plan := t.TempDir(), buildOutagePlan(16)
	plan.PackSize, plan.Budget = 128<<10, 10e3
	synctest.Test(t, func(t *testing.T) {
		s, err := newSwarm(plan, directory, newLogger(t))
		if err != nil {
			t.Fatal(err)
		}
		correctionTime := time.Now().Add(3 * time.Minute)
		s.plan.Faults = []Fault{{Kind: Restart, Machine: formatName(coordinatorRole, 0), Start: 4 * time.Minute, Duration: time.Second}}
		time.AfterFunc(time.Until(correctionTime), func() {
			files := maps.Clone(s.versions[0])
			files["poster.jpg"] = drawBytes(rand.New(rand.NewPCG(1, 1)), 88_000)
			s.publishVersion("", files)
		})
		s.runHistory()
		// A pair whose session has stalled finishes its open transfers when it meets again.
		openTransfers := listOpenTransfers(s, correctionTime)
		for index, m := range s.members {
			var sentCount int
			m.visitEvents(func(event trace.Event) {
				isOpen := openTransfers[transferKey{identity.MemberID(index + 1), event.Partner, event.Sequence, event.Content, event.Piece}]
				if event.Time > correctionTime.UnixNano() && event.Kind == trace.BlockSent && !isOpen {
					sentCount++
				}
			})
			if size := len(m.readFinishedFiles()["poster.jpg"]); size == 0 || sentCount > 0 {
				t.Errorf("member %d has %d bytes of the poster and has sent %d blocks since the correction, expected all and none", index+1, size, sentCount)
			}
		}
	})
}

func TestTakedownDoesNotWaitForTheTurnOfAPatch(t *testing.T) {
	if testing.Short() {
		t.Skip("it is slow under the race detector")
	}
	t.Parallel()
	directory, plan := t.TempDir(), buildOutagePlan(8)
	plan.PackSize, plan.Budget = 128<<10, 10e3
	plan.Faults = []Fault{{Kind: Restart, Machine: formatName(coordinatorRole, 0), Start: 4 * time.Minute, Duration: time.Second}} // It prolongs the history.
	synctest.Test(t, func(t *testing.T) {
		s, err := newSwarm(plan, directory, newLogger(t))
		if err != nil {
			t.Fatal(err)
		}
		path := s.versions[0].listPaths()[0]
		countHolders := func(path string) (count int) {
			for _, m := range s.members {
				count += min(len(m.readFinishedFiles()[path]), 1)
			}
			return count
		}
		time.AfterFunc(3*time.Minute, func() {
			files := maps.Clone(s.versions[0])
			files["poster.jpg"] = drawBytes(rand.New(rand.NewPCG(1, 1)), 88_000)
			s.publishVersion("", files)
			time.Sleep(10 * time.Second)
			if count := countHolders(path); count != len(s.members) {
				t.Errorf("%d members have %s before its takedown, expected all", count, path)
			}
			s.addTakedown(path, signedTakedown{contents: contentList{files[path]}, time: time.Now()})
			time.Sleep(20 * time.Second)
			if holderCount, patchedCount := countHolders(path), countHolders("poster.jpg"); holderCount > 0 || patchedCount == len(s.members) {
				t.Errorf("20 s after the takedown, %d members have %s and %d have their patch, expected none and not all", holderCount, path, patchedCount)
			}
		})
		s.runHistory()
		if count := countHolders("poster.jpg"); count != len(s.members) {
			t.Errorf("%d members have the poster at the end, expected all", count)
		}
	})
}
